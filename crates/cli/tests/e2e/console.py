"""Drives the console in Chromium. console.rs runs it with the console's address, the binary and the cluster."""

import json
import os
import pathlib
import shutil
import signal
import subprocess
import sys
import tempfile
import time

from playwright.sync_api import Page, expect, sync_playwright

URL, PROGRAM, CLUSTER = sys.argv[1:]
ORIGIN, TOKEN = URL.split("#token=")
TIMEOUT_S = 120

# Each name, and how it must be shown.
HOSTILE = {
    b"<img src=x onerror=alert(1)>": "<img src=x onerror=alert(1)>",
    b"\"'><script>alert(2)<": "\"'><script>alert(2)<",
    b"javascript:alert(3)": "javascript:alert(3)",
    b"a&at=1#file?path=%2F+ b": "a&at=1#file?path=%2F+ b",
    b"__proto__": "__proto__",
    "report\u202efdp.exe\n".encode(): r"report\u{202e}fdp.exe\n",
    b"not text \xff": r"not text \xff",
}


def tidewater(*arguments, stdin=b""):
    command = [PROGRAM, "--cluster", f"{CLUSTER}/cluster.toml", *arguments]
    return subprocess.run(command, input=stdin, stdout=subprocess.PIPE, check=True).stdout


def kill(*names):
    for node in json.loads(tidewater("dev", "nodes", CLUSTER, "--json")):
        if node["name"] in names:
            os.kill(node["pid"], signal.SIGKILL)


def expect_safety(page, headline, finding):
    expect(page.locator("#safety .headline")).to_have_text(headline)
    expect(page.locator("#safety")).to_contain_text(finding)


def signing_in(page):
    page.goto(ORIGIN)
    page.get_by_label("Token").fill("wrong")
    page.keyboard.press("Enter")
    expect(page.get_by_role("alert")).to_contain_text("token is missing or wrong")
    expect(page.locator("main")).to_be_empty()
    page.get_by_label("Token").fill("wrong’")
    with page.expect_response(lambda response: response.status == 401):
        page.keyboard.press("Enter")
    expect(page.get_by_label("Token")).to_be_visible()
    page.goto(URL)
    expect_safety(page, "Yes, your data is safe", "Every replica answers")
    assert TOKEN not in page.url
    expect(page.locator(".region h3")).to_have_text(["east", "west"])
    expect(page.locator(".shard:not(.leaderless)")).to_have_count(8)
    expect(page.locator(".disk.up")).to_have_count(6)


def load_shows_on_its_shard(page):
    page.goto(f"{ORIGIN}#directory?path=/jobs")
    shard = page.get_by_text("on shard").inner_text().split()[-1]
    page.get_by_role("link", name="Overview").click()
    busiest, deadline = page.get_by_text(f"The busiest is shard {shard},"), time.monotonic() + TIMEOUT_S
    rate = page.get_by_role("row").filter(has_text="Listings").locator("b").first
    while not busiest.is_visible() or rate.inner_text() == "0":
        assert time.monotonic() < deadline, "the load never showed"
        tidewater("ls", "/jobs")


def hostile_names_are_only_text(page):
    for name, shown in HOSTILE.items():
        tidewater("mkdir", b"/" + name)
        tidewater("ln", "-s", name, b"/" + name + b"/" + name)
        page.get_by_role("link", name="Files").click()
        page.locator("#entries a.directory").get_by_text(shown, exact=True).click()
        page.locator("#entries a.link").get_by_text(shown, exact=True).click()
        expect(page.locator(".crumbs .name")).to_have_text([shown, shown])
        expect(page.locator("#spans")).to_have_text(f"It leads to {shown}")


def history_leads_to_what_was_removed(page):
    tidewater("put", "-", "/jobs/draft", stdin=b"12345")
    tidewater("rm", "/jobs/draft")
    page.goto(f"{ORIGIN}#directory?path=/jobs")
    expect(page.locator("#entries .name")).to_have_text(["result"])
    page.locator("#history li", has_text="draft removed").get_by_text("UTC").click()
    expect(page.locator("#entries .name")).to_have_text(["draft", "result"])
    page.locator("#entries").get_by_text("draft").click()
    expect(page.locator(".figure", has_text="Size")).to_contain_text("5 B")
    page.get_by_text("Back to now").click()
    page.locator("#entries").get_by_text("result").click()
    expect(page.locator(".block.good")).to_have_count(6)


def a_long_listing_keeps_its_place_and_fits_a_phone(page: Page) -> None:
    with tempfile.TemporaryDirectory() as local:
        for number in range(1100):
            pathlib.Path(local, f"checkpoint-of-a-long-run-{number:04}.bin").touch()
        tidewater("put", "-r", local, "/long")
    tidewater("put", "-", "/long/newest")
    page.goto(f"{ORIGIN}#directory?path=/long")
    expect(page.locator("#history .name").first).to_have_text("newest")
    expect(page).to_have_title("Tidewater")
    first, middle = (page.locator("#entries").get_by_text(f"run-{number}.bin") for number in ("1000", "0500"))
    middle.click()
    expect(page.locator("#spans")).to_be_visible()
    page.go_back()
    expect(middle).to_be_in_viewport()
    page.reload()
    expect(middle).to_be_in_viewport()
    page.get_by_text("Next page").click()
    expect(first).to_be_in_viewport()

    wide = page.viewport_size
    page.set_viewport_size({"width": 390, "height": 800})
    assert first.evaluate("name => name.offsetHeight") < 30, "a name is broken into lines"
    assert page.evaluate("document.documentElement.scrollWidth") <= 390
    page.set_viewport_size(wide)


def the_busiest_directory_is_named(page):
    tidewater("mkdir", "-p", "/<b>hot/inner")
    stat = [PROGRAM, "--cluster", f"{CLUSTER}/cluster.toml", "stat", "/<b>hot/inner/missing"]
    again = ["sh", "-c", 'while :; do "$@"; done', "sh", *stat]
    with subprocess.Popen(again, stderr=subprocess.DEVNULL) as load:
        try:
            page.get_by_role("link", name="Top").click()
            expect(page.locator("#top-directories")).to_contain_text("/<b>hot/inner")
            expect(page.locator("#top-machines")).to_contain_text("127.")
        finally:
            load.kill()
    tidewater("rm", "-r", "/<b>hot")


def a_snapshot_leads_to_its_files(page):
    tidewater("snapshot", "create", "/jobs", "monday")
    page.get_by_role("link", name="Snapshots").click()
    expect(page.locator("#snapshots .name")).to_have_text(["monday", "/jobs"])
    page.get_by_role("link", name="monday").click()
    expect(page.locator("#entries")).to_contain_text("read-only")
    page.locator("#entries").get_by_text("result").click()
    expect(page.locator(".block.good")).to_have_count(6)


def lost_nodes_change_the_verdict(page):
    kill("east-meta-3")
    page.get_by_role("link", name="Overview").click()
    expect_safety(page, "Yes, but something needs a look", "No answer from east-meta-3")
    expect(page.locator("#safety")).to_contain_text("tidewater admin replace east-meta-3")
    page.go_back()
    kill("west-storage-1")
    page.reload()
    expect(page.locator(".block.silent")).to_have_text(["storage-1"])
    page.get_by_role("link", name="Overview").click()
    expect_safety(page, "Not every call can be served", "west has too few storage nodes left to take new files")
    expect(page.locator("#safety")).to_contain_text("short of a disk")
    expect(page.locator(".disk.silent")).to_have_count(1)
    kill("west-storage-2")
    expect_safety(page, "Not every call can be served", "No answer from west-storage-1, west-storage-2.")
    kill("west-storage-3")
    expect_safety(page, "Not every call can be served", "with too few disks left")
    kill("east-meta-2")
    expect_safety(page, "Not every call can be served", "Most of their replica set is down")
    expect(page.locator(".shard.leaderless")).to_have_count(8)
    expect(page.locator("#speed")).to_contain_text("behind the primary")
    kill("east-meta-1", "west-meta-1", "west-meta-2", "west-meta-3")
    expect(page.get_by_role("alert")).to_contain_text("The cluster cannot be seen")
    expect(page.locator("main.stale")).to_have_count(1)
    page.get_by_role("link", name="Files").click()
    expect(page.locator("main")).to_be_empty()
    expect(page.get_by_role("alert")).not_to_contain_text("console")


with sync_playwright() as playwright:
    page = playwright.chromium.launch(executable_path=shutil.which("chromium")).new_page()
    page.set_default_timeout(TIMEOUT_S * 1000)
    expect.set_options(timeout=TIMEOUT_S * 1000)
    mishaps = []
    page.on("dialog", lambda dialog: (mishaps.append(dialog.message), dialog.dismiss()))
    page.on("pageerror", lambda error: mishaps.append(error))
    page.on("console", lambda line: "Failed to load resource" in line.text or mishaps.append(line.text))
    page.on("request", lambda request: request.url.startswith(ORIGIN) or mishaps.append(request.url))
    for step in [
        signing_in,
        load_shows_on_its_shard,
        hostile_names_are_only_text,
        the_busiest_directory_is_named,
        a_snapshot_leads_to_its_files,
        a_long_listing_keeps_its_place_and_fits_a_phone,
        history_leads_to_what_was_removed,
        lost_nodes_change_the_verdict,
    ]:
        step(page)
        assert not mishaps, f"{step.__name__}: {mishaps}"
