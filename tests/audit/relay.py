"""A proxy between one client and the nodes, by the `[routes]` of a cluster file.

It counts bytes, or drops them. With a node's credential it also ends TLS, and can then read and change real calls, or send them
on under another credential. So it makes raw calls without knowing their format.
"""
import asyncio, contextlib, functools, re, ssl, subprocess, tempfile, threading, tomllib
from pathlib import Path

from rig import BINARY


@functools.cache
def wire_version():
    return re.search(r"wire: (\S+)", subprocess.check_output([BINARY, "--version"], text=True))[1]


@functools.cache
def event_loop():
    loop = asyncio.new_event_loop()
    loop.set_exception_handler(lambda *_: None)  # connections break all the time
    threading.Thread(target=loop.run_forever, daemon=True).start()
    return loop


def tls(file, side=ssl.PROTOCOL_TLS_CLIENT, version=None):
    """A context with the credential of a cluster file, or of a node's file."""
    settings, context = tomllib.loads(Path(file).read_text()), ssl.SSLContext(side)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    context.set_alpn_protocols([version or wire_version()])
    with tempfile.NamedTemporaryFile("w") as pem:
        print(settings.get("cluster", settings)["credential"], file=pem, flush=True)
        context.load_cert_chain(pem.name)
    return context


class Relay:
    """`file` is `credential` with routes to the nodes `names` through this relay.

    The nodes see the credential `speaks_as`, if that is given. `up` and `down` then get a node's name and plain bytes, and give what is sent on.
    """

    def __init__(self, n, credential, names, speaks_as=None, up=None, down=None):
        self.moved, self.deaf = 0, False
        self.file, routes = n.cluster.root / f"relayed-{next(n.record.numbers)}.toml", "\n[routes]\n"
        dialler = speaks_as and tls(speaks_as)
        for name in names:
            listener = speaks_as and tls(n.cluster.dir / "nodes" / f"{name}.toml", ssl.PROTOCOL_TLS_SERVER)
            serve = functools.partial(self.serve, name, n.nodes[name]["address"], dialler, up, down)
            server = asyncio.run_coroutine_threadsafe(asyncio.start_server(serve, "127.0.0.1", 0, ssl=listener, limit=1 << 20), event_loop()).result()
            routes += f'"{n.nodes[name]["address"]}" = "127.0.0.1:{server.sockets[0].getsockname()[1]}"\n'
            n.world.servers.append(server)
        self.file.write_text(Path(credential).read_text() + routes)

    async def serve(self, name, address, dialler, up, down, from_client, to_client):
        with contextlib.closing(to_client), contextlib.suppress(OSError):
            from_node, to_node = await asyncio.open_connection(*address.split(":"), ssl=dialler, limit=1 << 20)
            await asyncio.gather(self.carry(name, from_client, to_node, up), self.carry(name, from_node, to_client, down))

    async def carry(self, name, reader, writer, change):
        with contextlib.closing(writer), contextlib.suppress(OSError):
            while data := await reader.read(1 << 20):
                while self.deaf:
                    await asyncio.sleep(0.2)
                self.moved += len(data)
                writer.write(change(name, data) if change else data)
                await writer.drain()
