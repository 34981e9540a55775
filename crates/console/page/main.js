// The token, the address, and asking the server for what the address names.

import { el, patch } from "./draw.js";
import { directory, file, snapshots } from "./files.js";
import { overview } from "./overview.js";
import { top } from "./top.js";

const POLL_MS = 1000;
/** Longer than the server waits for the cluster, so that silence is the console's own. */
const TIMEOUT_MS = 20_000;
const VIEWS = new Map(Object.entries({ overview, directory, file, snapshots, top }));

const byId = (id) => document.getElementById(id);
const main = document.querySelector("main");

/** Rises with each request, so that a late answer cannot replace a later page. */
let latest = 0;

/** Where to scroll to, once the page that was navigated to has come. */
let awaitedPlace = null;

/** The address changes a moment before `navigate` hears of it, and a scroll can end in between. */
let knownHash = null;

/** The address is `#view?query`, and the server is asked for `api/view?query`. */
async function show() {
  const turn = ++latest;
  const [name, query = ""] = location.hash.slice(1).split("?");
  const view = VIEWS.has(name) ? name : "overview";
  byId("overview-tab").classList.toggle("current", view === "overview");
  byId("files-tab").classList.toggle("current", view === "directory" || view === "file");
  byId("snapshots-tab").classList.toggle("current", view === "snapshots");
  byId("top-tab").classList.toggle("current", view === "top");

  const { status, text } = await ask(`api/${view}?${query}`);
  if (turn !== latest) return;
  if (status !== 0) byId("sign-in").hidden = status !== 401;
  byId("trouble").hidden = status === 200 || (status === 401 && !sessionStorage.token);
  byId("trouble").textContent =
    view === "overview" && status !== 401 ? `The cluster cannot be seen: ${text}` : text;
  if (view !== "overview" || status !== 200) document.title = "Tidewater";
  if (status === 200) {
    patch(main, el(`main.${view}`, VIEWS.get(view)(JSON.parse(text), query)));
    if (awaitedPlace != null) scrollTo(0, awaitedPlace);
    awaitedPlace = null;
    if (document.hidden) document.title = "Tidewater";
  } else if (view === "overview" && status !== 401 && main.classList.contains(view)) {
    main.classList.add("stale");
    document.title = "No answer · Tidewater";
  } else {
    patch(main, el("main"));
  }
  if ((view === "overview" || view === "top") && status !== 401)
    setTimeout(() => turn === latest && !document.hidden && show(), POLL_MS);
}

async function ask(address) {
  try {
    // A header cannot hold every character that can be typed.
    const token = (sessionStorage.token ?? "").replace(/[^ -~]/g, "?");
    const headers = { Authorization: `Bearer ${token}` };
    const response = await fetch(address, { headers, signal: AbortSignal.timeout(TIMEOUT_MS) });
    return { status: response.status, text: await response.text() };
  } catch {
    return { status: 0, text: "the console does not answer" };
  }
}

/** A token in the address is kept for this tab, and taken out of the address and of the history. */
function navigate() {
  if (location.hash.startsWith("#token=")) {
    sessionStorage.token = location.hash.slice("#token=".length);
    history.replaceState(null, "", location.pathname);
  }
  knownHash = location.hash;
  awaitedPlace = history.state?.place ?? 0;
  show();
}

/** The browser would scroll back before the page has come, so each entry of the history keeps its own place. */
function keepPlace() {
  if (awaitedPlace == null && location.hash === knownHash) history.replaceState({ place: scrollY }, "");
}

byId("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  sessionStorage.token = byId("token").value.trim();
  show();
});
history.scrollRestoration = "manual";
addEventListener("scrollend", keepPlace);
addEventListener("click", keepPlace);
addEventListener("hashchange", navigate);
document.addEventListener("visibilitychange", () => {
  // A hidden tab asks nothing, so its title must not go on showing a verdict.
  if (document.hidden) document.title = "Tidewater";
  else show();
});
navigate();
