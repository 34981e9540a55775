"""X8: "No bad input crashes a node, and no one user ... shuts others out."

A user's connection sends TLS key updates and no data. rustls, and so the release before, hangs up after 32 of them. Now a node
works through any number, without letting its other tasks run, and answers nobody meanwhile. The control makes the same
connections and sends nothing.
"""

import contextlib
import ctypes
import ctypes.util
import os
import re
import socket
import threading
import time
import tomllib

from rig import Cluster, given, promise

UPDATES, CORES = 600_000, sorted(os.sched_getaffinity(0))
given(len(CORES) >= 4, "it takes four cores")
openssl = ctypes.CDLL(ctypes.util.find_library("ssl"))


def call(name, *args):
    function = getattr(openssl, name)
    function.restype = ctypes.c_long
    return function(*[ctypes.c_long(it) if isinstance(it, int) else it for it in args])


def connect(address, pem, wire):
    """A connection, and the records that it is to send."""
    context = call("SSL_CTX_new", call("TLS_client_method"))
    call("SSL_CTX_use_certificate_chain_file", context, bytes(pem))
    call("SSL_CTX_use_PrivateKey_file", context, bytes(pem), 1)
    call("SSL_CTX_set_alpn_protos", context, bytes([len(wire)]) + wire, len(wire) + 1)
    host, port = address.rsplit(":", 1)
    tcp, tls, room = (
        socket.create_connection((host, port)),
        call("SSL_new", context),
        ctypes.create_string_buffer(27 * UPDATES),
    )
    call("SSL_set_fd", tls, tcp.fileno())
    given(call("SSL_connect", tls) == 1 and call("SSL_read", tls, room, 1) == 1, "the node did not greet")
    memory = call("BIO_new", call("BIO_s_mem"))
    call("SSL_set0_wbio", tls, memory)
    for _ in range(UPDATES):
        openssl.SSL_key_update(ctypes.c_long(tls), 0), openssl.SSL_do_handshake(ctypes.c_long(tls))
    given(call("BIO_read", memory, room, len(room)) == len(room), "the records were not made")
    return tcp, b"" if os.environ.get("CONTROL") else room.raw


def send(tcp, records):
    with contextlib.suppress(OSError):
        tcp.sendall(records)


os.sched_setaffinity(0, CORES[:2])
with Cluster("--regions", 1, "--storage-nodes", 0, "--shards", 1, "--meta-nodes", 1) as c:
    os.sched_setaffinity(0, CORES[2:])
    credential, pem = c.root / "user.toml", c.root / "user.pem"
    c.run("issue", c.dir, "read-only:1000:1000", credential)
    pem.write_text(tomllib.loads(credential.read_text())["credential"])
    wire = re.search(rb"wire: (\S+)", c.run("--version"))[1]
    senders = [
        threading.Thread(target=send, args=connect(c.nodes(role="meta")[0]["address"], pem, wire)) for _ in range(4)
    ]
    for sender in senders:
        sender.start()
    end, longest = time.monotonic() + 10, 0
    while (began := time.monotonic()) < end:
        c.attempt("stat", "/")
        longest = max(longest, time.monotonic() - began)
    print(f"the longest stat took {longest:.2f} s")
    promise(
        longest < 2, f"{4 * 27 * UPDATES >> 20} MiB from one read-only user held up another's stat for {longest:.1f} s"
    )
