"""The web console, by its HTTP interface or in Chromium."""

import contextlib
import json
import os
import shutil
import site
import subprocess
import urllib.error
import urllib.request
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from rig import BINARY, Cluster, given

# scripts/install-test-tools puts playwright there.
TOOLS = Path(os.environ.get("XDG_CACHE_HOME", Path.home() / ".cache")) / "tidewater-tests"


@contextlib.contextmanager
def console(c: Cluster, region: str = "east") -> Iterator[str]:
    """The address of a new console, with its token."""
    command = [BINARY, "console", "--listen", "127.0.0.1:0"]
    serving = subprocess.Popen(command, env=c.env(region), stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)
    try:
        address = serving.stdout.readline().strip()
        given(address.startswith("http://127.0.0.1:"), "the console did not start")
        yield address
    finally:
        serving.kill()


def ask(address: str, view: str) -> Any:
    """What the page is sent for a view such as `file?path=/a`, or None if that is an error."""
    origin, token = address.split("#token=")
    request = urllib.request.Request(f"{origin}api/{view}", headers={"Authorization": f"Bearer {token}"})
    try:
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request) as response:
            return json.load(response)
    except urllib.error.HTTPError:
        return None


@contextlib.contextmanager
def browser(address: str) -> Iterator[Any]:
    """A playwright page that has signed in, and shows the overview."""
    site.addsitedir(next(TOOLS.glob("lib/*/site-packages")))
    from playwright.sync_api import sync_playwright

    with sync_playwright() as playwright:
        page = playwright.chromium.launch(executable_path=shutil.which("chromium")).new_page()
        page.set_default_timeout(120_000)
        page.goto(address)
        page.locator("#safety").wait_for()
        yield page


@contextlib.contextmanager
def busy(c: Cluster, directory: str) -> Iterator[None]:
    """Makes a directory, and keeps asking for a name in it, so that Top lists it."""
    c.run("mkdir", "-p", directory)
    command = ["sh", "-c", 'while :; do "$@"; sleep 0.1; done', "sh", BINARY, "stat", f"{directory}/missing"]
    with subprocess.Popen(command, env=c.env(), stderr=subprocess.DEVNULL) as load:
        try:
            yield
        finally:
            load.kill()
