"""S3 gateways on loopback, two in each region, and a client of them. It signs its own requests, so that none is repeated unrecorded."""

import base64
import hashlib
import hmac
import http.client
import re
import socket
import subprocess
import time
from typing import Any
from urllib.parse import quote, urlsplit

import pieces
from clients import TOP, Client, Failed, Record
from rig import BINARY, Cluster, given

Call, Key = dict[str, Any], dict[str, str]
OWNER, INTRUDER = 1001, 1002
STATUSES = {403: "EACCES", 404: "ENOENT", 500: "ETIMEDOUT", 503: "EAGAIN"}
# What is meant by a status with one of these codes, or by a late error in an answer of 200.
CODES = {
    "ConditionalRequestConflict": "EAGAIN",
    "BadDigest": "killed",
    "InternalError": "ETIMEDOUT",
    "ServiceUnavailable": "EAGAIN",
    "SlowDown": "EAGAIN",
    "NoSuchKey": "ENOENT",
    "QuotaExceeded": "EDQUOT",
}


class Gateways:
    def __init__(self, cluster: Cluster, record: Record) -> None:
        self.cluster, self.record = cluster, record
        self.keys: dict[int | str, Key] = {}
        self.processes: dict[tuple[str, int], subprocess.Popen] = {}
        self.addresses: dict[tuple[str, int], str] = {}

    def start(self, regions: list[str]) -> None:
        for region in regions:
            self.restart(region, 0), self.restart(region, 1)
        for name, user in ("root", 0), (OWNER, OWNER), (INTRUDER, INTRUDER):
            self.keys[name] = self.cluster.json("s3", "key", "create", "--user", user)

    def restart(self, region: str, number: int) -> None:
        """The new one serves before the old one is killed, so that no request goes to a port that another program may have taken."""
        old = self.processes.get((region, number))
        with open(self.cluster.root / f"gateway-{region}-{number}.log", "a") as log:
            command = [BINARY, "s3", "serve", "--listen", "127.0.0.1:0", "--umask", "022"]
            new = subprocess.Popen(command, env=self.cluster.env(region), stdout=subprocess.PIPE, stderr=log, text=True)
        address = urlsplit(new.stdout.readline().strip()).netloc
        given(address.startswith("127.0.0.1:"), f"no gateway came up in {region}")
        self.processes[region, number], self.addresses[region, number] = new, address
        if old:
            self.end(old)

    def end(self, process: subprocess.Popen) -> None:
        self.record.duty("P6c", "gateway-ended", process.poll() is None, f"with {process.returncode}")
        process.kill(), process.wait()

    def stop(self) -> None:
        self.addresses.clear()
        while self.processes:
            self.end(self.processes.popitem()[1])


def signed(key: Key, method: str, path: str, query: str, headers: dict[str, str], body: bytes) -> dict[str, str]:
    """The headers, with a signature of version 4."""
    date, digest = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime()), hashlib.sha256(body).hexdigest()
    headers = dict(sorted({**headers, "x-amz-date": date, "x-amz-content-sha256": digest}.items()))
    names, scope = ";".join(headers), f"{date[:8]}/us-east-1/s3/aws4_request"
    request = "\n".join(
        [method, path, query, *(f"{name}:{value}" for name, value in headers.items()), "", names, digest]
    )
    signature = f"AWS4{key['secret_key']}".encode()
    for part in *scope.split("/"), f"AWS4-HMAC-SHA256\n{date}\n{scope}\n{hashlib.sha256(request.encode()).hexdigest()}":
        signature = hmac.digest(signature, part.encode(), "sha256")
    proof = f"Credential={key['access_key']}/{scope}, SignedHeaders={names}, Signature={signature.hex()}"
    return {**headers, "authorization": f"AWS4-HMAC-SHA256 {proof}"}


def texts(tag: str, xml: bytes) -> list[str]:
    return re.findall(f"<{tag}>(.*?)</{tag}>", xml.decode(errors="replace"))


class S3(Client):
    """Each request goes to either gateway of its region. Together they count as one client, which never goes back in time."""

    def __init__(self, round: Any, region: str, key: Key) -> None:
        super().__init__(round, f"s3-{region}", region)
        self.key, self.marks = key, {"s3": True}

    def request(
        self,
        call: Call,
        method: str,
        path: str,
        query: dict[str, str] | None = None,
        headers: dict[str, str] | None = None,
        body: bytes = b"",
        sent: int | None = None,
    ) -> tuple[http.client.HTTPMessage, bytes]:
        """With `sent`, the connection is closed after so many bytes of the body."""
        address = self.round.world.gateways.addresses[self.region, self.round.random.randrange(2)]
        path, words = (
            quote(path),
            "&".join(f"{name}={quote(value, safe='')}" for name, value in sorted((query or {}).items())),
        )
        headers = signed(self.key, method, path, words, {**(headers or {}), "host": address}, body)
        connection = http.client.HTTPConnection(address)
        try:
            connection.request(
                method, f"{path}?{words}".rstrip("?"), body[:sent], {**headers, "content-length": str(len(body))}
            )
            if sent is not None:
                connection.sock.shutdown(socket.SHUT_RDWR)
                raise Failed("killed", "the body was cut short")
            response = connection.getresponse()
            answer = response.read()
        except (OSError, http.client.HTTPException) as error:
            call["hung_up"] = True
            raise Failed("EAGAIN" if method in ("GET", "HEAD") else "ETIMEDOUT", repr(error)) from None
        finally:
            connection.close()
        if response.status < 300 and (method == "GET" or b"<Error>" not in answer):
            return response.headers, answer
        code = "".join(texts("Code", answer))
        said = f"{response.status} {code} {''.join(texts('Message', answer))}"
        if code == "PreconditionFailed":
            raise Failed("EEXIST" if "if-none-match" in headers else "MISMATCH", said)
        raise Failed(
            code
            if code == "NoSuchUpload"
            else CODES.get(code) or STATUSES.get(response.status, f"status {response.status}"),
            said,
        )

    def put(self, op: str, path: str, written: list[str], how: str, headers: dict[str, str], **fields: Any) -> Call:
        with self.call(op, path, pieces=written, how=how, **fields) as call:
            body = b"".join(map(pieces.encode, written))
            if how == "multipart":
                self.upload(call, path, written, headers)
            elif how == "cut short":
                call["end"] = "killed"
                self.request(call, "PUT", self.full(path), None, headers, body, self.round.random.randrange(len(body)))
            else:
                digest = hashlib.md5(body + b"?" * (how == "wrong digest")).digest()
                self.request(
                    call,
                    "PUT",
                    self.full(path),
                    None,
                    {**headers, "content-md5": base64.b64encode(digest).decode()},
                    body,
                )
        return call

    def upload(self, call: Call, path: str, written: list[str], headers: dict[str, str]) -> None:
        """Each piece is a part. Only the completion can change the object."""
        try:
            upload = {"uploadId": texts("UploadId", self.request(call, "POST", self.full(path), {"uploads": ""})[1])[0]}
            parts = ""
            for number, piece in enumerate(written, 1):
                answer, _ = self.request(
                    call, "PUT", self.full(path), {**upload, "partNumber": str(number)}, None, pieces.encode(piece)
                )
                parts += f"<Part><PartNumber>{number}</PartNumber><ETag>{answer['etag']}</ETag></Part>"
        except Failed as failure:
            raise Failed("EAGAIN" if failure.errno == "ETIMEDOUT" else failure.errno, failure.said) from None
        call["t0"] = time.monotonic()
        self.request(
            call,
            "POST",
            self.full(path),
            upload,
            headers,
            f"<CompleteMultipartUpload>{parts}</CompleteMultipartUpload>".encode(),
        )

    def replace(self, path: str, *written: str, how: str = "put") -> Call:
        return self.put("replace", path, list(written), how, {})

    def create(self, path: str, *written: str, how: str = "put") -> Call:
        return self.put("create", path, list(written), how, {"if-none-match": "*"})

    def update(self, read: Call, *written: str, how: str = "put") -> Call:
        """Replaces the version that `read` got, and no other."""
        return self.put("update", read["path"], list(written), how, {"if-match": read["etag"]}, follows=read["value"])

    def remove(self, path: str) -> Call:
        with self.call("discard", path) as call:
            self.request(call, "DELETE", self.full(path))
        return call

    def rename(self, path: str, to: str) -> Call:
        """Only the copy with which S3's clients begin a move. It is for those who may not."""
        with self.call("copy", path, to=to) as call:
            self.request(call, "PUT", self.full(to), None, {"x-amz-copy-source": quote(self.full(path))})
        return call

    def read(self, path: str) -> Call:
        with self.call("read", path) as call:
            headers, body = self.request(call, "GET", self.full(path))
            call.update(value=pieces.decode(body), etag=headers["etag"])
        return call

    def stat(self, path: str) -> Call:
        with self.call("stat", path) as call:
            call["value"] = ["file", int(self.request(call, "HEAD", self.full(path))[0]["content-length"])]
        return call

    def list(self, path: str) -> Call:
        prefix = self.full(path).removeprefix(f"{TOP}/") + "/"
        with self.call("list", path) as call:
            _, page = self.request(call, "GET", TOP, {"list-type": "2", "prefix": prefix})
            call["value"] = [key.removeprefix(prefix) for key in texts("Key", page) if key != prefix]
        return call
