# The console

**It is a client, and not part of a node.** A page served by a node goes away with that node, which is when it is wanted. It
also needs no Prometheus: it asks every node for `Vitals`, and takes differences over five seconds. The price is that it has
no past but what the open page remembers.

**The verdict is made in Rust.** The page only draws. "Cannot lose another disk" needs each volume's disks, so the registry
counts it, and the console and the alerts show the same number.

**A token in a header.** Client certificates would reuse the cluster's credentials, but few people can get one into a browser.
A cookie is sent on any site's behalf. The token travels in the address's fragment, which no server sees, and the page takes it
out at once.

**Names are hostile.** The server spells out whatever is invisible or not text, the page has no way to turn a string into markup,
and its content security policy has the browser refuse if it ever tries. The test opens seven such names in Chromium.

## What looking at it changed

It was watched under the main job, under overload, with a voter and three storage nodes killed, and with a region cut off.

- The file page showed the file's id, as `stat` does. But to know an id is to be allowed to read, so it went.
- Changes in the north, 100 ms away, showed a median of 150 ms: all fell in the bucket from 100 to 200. Three buckets were added.
- A region that was cut off showed only as "23 s behind". It now says that writes there fail, and that files are not being copied.
- Reading the code showed another: with all of another region's storage nodes dead, the registry takes it for a cut link and
  calls every volume whole. The console now believes that only if one of those nodes answers it.
- The north showed a lag of 12 ms over a link of 50 ms each way. That is what `status` says too: a learner reckons by its own
  cluster clock, which was 50.5 ms behind the wall. The primary's view of it was 307 ms, which includes the wait for a report. Neither is
  exact, and both see a region that is seconds behind, so the figure stayed and the documents say what it leaves out.
