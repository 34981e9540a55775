//! The route of `DeleteObjects`, the one request with keys in its XML. Our release of `s3s` drops a CDATA section, and
//! refuses most character references beyond U+FFFF. So the document is spelled anew before `s3s` parses it.

use async_trait::async_trait;
use futures::TryStreamExt;
use hyper::header::{CONTENT_TYPE, HeaderValue};
use hyper::http::Extensions;
use hyper::{HeaderMap, Method, Uri};
use percent_encoding::percent_decode_str;
use quick_xml::events::{BytesText, Event};
use s3s::dto::Delete;
use s3s::route::S3Route;
use s3s::xml::{Deserialize, Deserializer, Serialize, Serializer};
use s3s::{Body, S3Error, S3Request, S3Response, S3Result, s3_error};

use crate::api::Api;
use crate::auth::Auth;
use crate::checksum::Verifier;
use crate::transfer::request_body;
use crate::{delete, vocabulary};

/// Room for a thousand of the longest keys, with every byte escaped.
const MAX_BODY_BYTES: usize = 8 << 20;

pub struct BatchDelete {
    pub api: Api,
    pub auth: Auth,
}

#[async_trait]
impl S3Route for BatchDelete {
    fn is_match(&self, method: &Method, uri: &Uri, _: &HeaderMap, _: &mut Extensions) -> bool {
        method == Method::POST && vocabulary::query_of(uri).any(|(name, _)| name == "delete")
    }

    async fn call(&self, mut request: S3Request<Body>) -> S3Result<S3Response<Body>> {
        let user = self.auth.user_of(request.credentials.as_ref(), &request.method).await?;
        vocabulary::check("DeleteObjects", &request.method, &request.uri, &request.headers)?;
        vocabulary::hoist(&request.uri, &mut request.headers)?;
        request.extensions.insert(user);
        let session = self.api.session(&request)?;
        let S3Request { input, uri, headers, trailing_headers, .. } = request;
        let _room = session.transfers.admit_document(&headers).await?;
        let xml = read(input, Verifier::new(&headers, trailing_headers, None)?).await?;
        let wanted = parse(&xml).ok_or_else(|| s3_error!(MalformedXML))?;
        let bucket = percent_decode_str(uri.path().trim_matches('/')).decode_utf8_lossy();
        let output = delete::many(&session, &bucket, wanted).await?;

        let mut xml = Vec::new();
        let mut writer = Serializer::new(&mut xml);
        writer
            .decl()
            .and_then(|()| output.serialize(&mut writer))
            .map_err(S3Error::internal_error)?;
        let kind = (CONTENT_TYPE, HeaderValue::from_static("application/xml"));
        Ok(S3Response::with_headers(xml.into(), HeaderMap::from_iter([kind])))
    }
}

async fn read(body: Body, mut verifier: Verifier) -> S3Result<Vec<u8>> {
    let (mut body, mut all) = (request_body(Some(body.into())), Vec::new());
    while let Some(bytes) = body.try_next().await? {
        all.extend_from_slice(&bytes);
        if all.len() > MAX_BODY_BYTES {
            return Err(s3_error!(MaxMessageLengthExceeded));
        }
    }
    verifier.update(&all);
    verifier.finish().map(|_| all)
}

fn parse(xml: &[u8]) -> Option<Delete> {
    let (mut reader, mut writer) =
        (quick_xml::Reader::from_reader(xml), quick_xml::Writer::new(Vec::new()));
    loop {
        let event = match reader.read_event().ok()? {
            Event::Eof => break,
            Event::CData(section) => Event::Text(section.escape().ok()?),
            Event::GeneralRef(reference) => match reference.resolve_char_ref().ok()? {
                Some(it @ '\u{10000}'..) => Event::Text(BytesText::from_escaped(it.to_string())),
                _ => Event::GeneralRef(reference),
            },
            other => other,
        };
        writer.write_event(event).ok()?;
    }
    let mut plain = Deserializer::new(writer.get_ref());
    Delete::deserialize(&mut plain).ok().filter(|_| plain.expect_eof().is_ok())
}

#[test]
fn a_key_is_read_however_it_is_spelled() {
    let xml =
        "<Delete><Object><Key> a<![CDATA[&<b>]]>&#128512;&amp;<!-- -->c</Key></Object></Delete>";
    assert_eq!(parse(xml.as_bytes()).unwrap().objects[0].key, " a&<b>\u{1f600}&c");
    assert!(parse(xml.strip_suffix("</Delete>").unwrap().as_bytes()).is_none());
}
