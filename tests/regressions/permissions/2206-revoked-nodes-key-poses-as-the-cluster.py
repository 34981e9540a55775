#!/usr/bin/env python3
"""Owed (X1, X7): a client takes only a metadata node for one, and none whose credential is revoked.

Instead: a new client accepts a listener that has a metadata node's revoked credential. The control's
listener has that of another cluster.
"""

import contextlib
import os
import re
import socket
import ssl
import subprocess
import tomllib

from rig import BINARY, Cluster, given, promise

SHAPE = "--regions", 1, "--storage-nodes", 0, "--shards", 1

with Cluster(*SHAPE) as c, contextlib.ExitStack() as stack:
    owner = stack.enter_context(Cluster(*SHAPE)) if os.environ.get("CONTROL") == "1" else c
    node, pem, diverted = owner.dir / "nodes/east-meta-3.toml", c.root / "node.pem", c.root / "diverted.toml"
    pem.write_text(tomllib.loads(node.read_text())["cluster"]["credential"])
    owner.run("admin", "revoke", "--force", node)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(pem)
    context.set_alpn_protocols([re.search(r"wire: (\S+)", c.run("--version").decode())[1]])

    listener = stack.enter_context(socket.create_server(("127.0.0.1", 0)))
    listener.settimeout(60)
    routes = "".join(f'"{it["address"]}" = "127.0.0.1:{listener.getsockname()[1]}"\n' for it in c.nodes(role="meta"))
    diverted.write_text((c.dir / "cluster.toml").read_text().replace("[routes]\n", "") + f"\n[routes]\n{routes}")
    client = subprocess.Popen([BINARY, "--cluster", diverted, "--timeout", "5s", "ls", "/"], stderr=subprocess.DEVNULL)
    connection, is_accepted = listener.accept()[0], False
    with contextlib.suppress(OSError), context.wrap_socket(connection, server_side=True) as secured:
        # A client that has accepted the certificate waits for the node's greeting. One that has not hangs up.
        secured.settimeout(0.5)
        try:
            secured.recv(1)
        except TimeoutError:
            is_accepted = True
    given(client.wait() != 0, "the client was not diverted")
    promise(not is_accepted, "the client has accepted a revoked node")
