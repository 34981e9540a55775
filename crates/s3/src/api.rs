//! The operations that the gateway has. `batch` has one more, and `vocabulary` refuses all others.

use async_trait::async_trait;
use s3s::crypto::{Checksum as _, Md5};
use s3s::dto::*;
use s3s::{S3, S3Request, S3Response, S3Result, s3_error};
use tidewater_client::{Client, User};

use crate::address::Address;
use crate::caller::Caller;
use crate::checksum::hex;
use crate::object::Object;
use crate::pauses::SourcePauses;
use crate::session::Session;
use crate::transfer::Transfers;
use crate::uploads::Uploads;
use crate::{buckets, delete, get, list, multipart, put, vocabulary};

#[derive(Clone)]
pub struct Api {
    pub root: Client,
    pub umask: u16,
    pub transfers: Transfers,
    pub source_pauses: SourcePauses,
}

impl Api {
    pub fn session<T>(&self, request: &S3Request<T>) -> S3Result<Session> {
        let user = request.extensions.get::<User>().ok_or_else(|| s3_error!(AccessDenied))?;
        let caller = request.extensions.get::<Caller>().expect("the server adds it").clone();
        let invocation = request.headers.get("amz-sdk-invocation-id");
        Ok(Session {
            caller,
            client: self.root.as_user(user.clone()),
            invocation: invocation
                .map(|id| hex(&Md5::checksum(&[id.as_bytes(), &user.uid.to_be_bytes()].concat()))),
            is_retry: request
                .headers
                .get("amz-sdk-request")
                .is_some_and(crate::retries::is_later_attempt),
            source_pauses: self.source_pauses.clone(),
            umask: self.umask,
            transfers: self.transfers.of_user(user.uid),
            uploads: Uploads::new(self.root.clone()),
        })
    }
}

fn empty<T, Output: Default>(_: T) -> S3Response<Output> {
    S3Response::new(Output::default())
}

/// `async_trait` must see the methods themselves, so this makes the whole `impl`.
macro_rules! operations {
    (|$session:ident, $request:ident| $($name:ident($input:ty) -> $output:ty $body:block)*) => {
        #[async_trait]
        impl S3 for Api {
            $(async fn $name(&self, mut $request: S3Request<$input>) -> S3Result<S3Response<$output>> {
                vocabulary::hoist(&$request.uri, &mut $request.headers)?;
                let $session = &self.session(&$request)?;
                $body
            })*
        }
    };
}

operations! { |session, request|
    create_bucket(CreateBucketInput) -> CreateBucketOutput {
        buckets::create(session, &request.input.bucket).await.map(empty)
    }
    delete_bucket(DeleteBucketInput) -> DeleteBucketOutput {
        buckets::delete(session, &request.input.bucket).await.map(empty)
    }
    head_bucket(HeadBucketInput) -> HeadBucketOutput {
        buckets::head(session, &request.input.bucket).await.map(empty)
    }
    get_bucket_location(GetBucketLocationInput) -> GetBucketLocationOutput {
        buckets::head(session, &request.input.bucket).await.map(empty)
    }
    get_bucket_versioning(GetBucketVersioningInput) -> GetBucketVersioningOutput {
        buckets::head(session, &request.input.bucket).await.map(empty)
    }
    list_buckets(ListBucketsInput) -> ListBucketsOutput {
        buckets::list(session, request.input).await.map(S3Response::new)
    }
    list_objects(ListObjectsInput) -> ListObjectsOutput {
        list::v1(session, request.input).await.map(S3Response::new)
    }
    list_objects_v2(ListObjectsV2Input) -> ListObjectsV2Output {
        list::v2(session, request.input).await.map(S3Response::new)
    }
    list_object_versions(ListObjectVersionsInput) -> ListObjectVersionsOutput {
        list::versions(session, request.input).await.map(S3Response::new)
    }
    get_object(GetObjectInput) -> GetObjectOutput {
        get::get(session, request).await
    }
    head_object(HeadObjectInput) -> HeadObjectOutput {
        get::head(session, request).await
    }
    get_object_attributes(GetObjectAttributesInput) -> GetObjectAttributesOutput {
        get::attributes(session, request.input).await.map(S3Response::new)
    }
    get_object_tagging(GetObjectTaggingInput) -> GetObjectTaggingOutput {
        let address = Address::new(&request.input.bucket, &request.input.key)?;
        Object::open(session, &address).await.map(empty)
    }
    put_object(PutObjectInput) -> PutObjectOutput {
        put::put(session, request).await
    }
    copy_object(CopyObjectInput) -> CopyObjectOutput {
        put::copy(session, request).await.map(S3Response::new)
    }
    delete_object(DeleteObjectInput) -> DeleteObjectOutput {
        delete::one(session, request.input).await.map(S3Response::new)
    }
    create_multipart_upload(CreateMultipartUploadInput) -> CreateMultipartUploadOutput {
        multipart::create(session, request).await.map(S3Response::new)
    }
    upload_part(UploadPartInput) -> UploadPartOutput {
        multipart::upload_part(session, request).await
    }
    upload_part_copy(UploadPartCopyInput) -> UploadPartCopyOutput {
        multipart::copy_part(session, request.input).await.map(S3Response::new)
    }
    complete_multipart_upload(CompleteMultipartUploadInput) -> CompleteMultipartUploadOutput {
        multipart::complete::complete(session, request).await.map(S3Response::new)
    }
    abort_multipart_upload(AbortMultipartUploadInput) -> AbortMultipartUploadOutput {
        multipart::abort(session, request.input).await.map(empty)
    }
    list_parts(ListPartsInput) -> ListPartsOutput {
        multipart::list::parts(session, request.input).await.map(S3Response::new)
    }
    list_multipart_uploads(ListMultipartUploadsInput) -> ListMultipartUploadsOutput {
        multipart::list::uploads(session, request.input).await.map(S3Response::new)
    }
}
