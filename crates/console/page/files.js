// The file browser. A name comes as `text`, which is only shown, and `key`, which only goes into addresses.

import { bytes, el, figure, heading, moment, table } from "./draw.js";

const BLOCK_STATES = { present: "good", missing: "warn", damaged: "down", silent: "silent" };

/** An address in the browser, as `main.js` reads them. What is null is left out. */
function address(view, path, further) {
  const query = Object.entries({ path: `/${path.map((name) => name.key).join("/")}`, ...further });
  return {
    href: `#${view}?${query
      .filter(([, value]) => value != null)
      .map((pair) => pair.join("="))
      .join("&")}`,
  };
}

/** The time that is being looked at, if it is not the present. The server has checked it. */
const timeIn = (query) => query.match(/(?:^|&)at=(\d+)/)?.[1];

function top(view, path, at) {
  const crumb = (name, index) => {
    const isLast = index === path.length - 1;
    return [
      el("span.dim", "/"),
      el("a.name", address(isLast ? view : "directory", path.slice(0, index + 1), { at }), name.text),
    ];
  };
  return el(
    "div.crumbs",
    el("a", address("directory", [], { at }), "root"),
    path.map(crumb),
    at &&
      el(
        "span.past",
        `as it was at ${moment(at)} `,
        el("a", address("directory", view === "file" ? path.slice(0, -1) : path), "Back to now"),
      ),
  );
}

function link(path, { name, kind }, at) {
  const view = kind === "directory" ? "directory" : "file";
  return el(`a.name.${kind}`, address(view, [...path, name], { at }), name.text);
}

const size = (entry) => (entry.kind === "file" ? bytes(entry.size) : entry.kind);

export function directory({ path, shard, time, entries, more, saved, removed, is_partial }, query) {
  const at = timeIn(query);
  const row = (entry) => [
    el("td", link(path, entry, at)),
    el("td.number.dim", size(entry)),
    el("td.number.dim", entry.time && moment(entry.time)),
  ];
  return [
    top("directory", path, at),
    el(
      "section.card",
      { id: "entries" },
      heading(
        `${entries.length}${more ? "+" : ""} ${entries.length === 1 ? "entry" : "entries"}`,
        shard == null ? "read-only" : `on shard ${shard}`,
      ),
      entries.length > 0 &&
        table([el("th", "Name"), el("th.number", "Size"), el("th.number", "Changed")], entries.map(row)),
      more &&
        el("a.next", address("directory", path, { at: time, after: entries.at(-1).name.key }), "Next page"),
    ),
    shard != null && history(path, saved, removed, is_partial),
  ];
}

const SNAPSHOTS = [{ text: ".snapshots", key: ".snapshots" }];

export function snapshots(all) {
  const row = ({ name, source, taken, owner, files, bytes: size, damaged }) => [
    el("td", link(SNAPSHOTS, { name, kind: "directory" }), damaged && " (damaged)"),
    el("td", el("span.name", `/${source.map((it) => it.text).join("/")}`)),
    [moment(taken), `${owner}`, `${files}`, bytes(size)].map((text) => el("td.number.dim", text)),
  ];
  const numbers = ["Taken", "By user", "Files", "Size"].map((text) => el("th.number", text));
  return el(
    "section.card",
    { id: "snapshots" },
    heading(
      `${all.length} ${all.length === 1 ? "snapshot" : "snapshots"}`,
      "Each keeps its files until it is deleted. ",
      el("code", "tidewater snapshot"),
      " makes and deletes them.",
    ),
    all.length > 0 && table([el("th", "Name"), el("th", "Of"), numbers], all.map(row)),
  );
}

const EVENTS_SHOWN = 200;

function history(path, saved, removed, isCutShort) {
  // What was removed is looked at just before that, and what was saved just after.
  const events = [
    ...saved.map((entry) => ({ entry, isGone: false, at: BigInt(entry.time) })),
    ...removed.map((entry) => ({ entry, isGone: true, at: BigInt(entry.time) - 1n })),
  ];
  events.sort((a, b) => Number(b.at - a.at));
  const replacements = new Set(saved.map((entry) => `${entry.name.key} ${entry.time}`));
  const what = ({ entry, isGone }) =>
    !isGone
      ? "saved or changed"
      : replacements.has(`${entry.name.key} ${entry.time}`)
        ? "replaced"
        : "removed or replaced";
  const item = (event) =>
    el(
      event.isGone ? "li.warn" : "li.good",
      el("div", link(path, event.entry, event.isGone ? event.at : null), " ", el("span.dim", what(event))),
      el(
        "a.dim",
        { ...address("directory", path, { at: event.at }), title: "Show the directory as it was then" },
        moment(event.entry.time),
      ),
    );
  return el(
    "section.card",
    { id: "history" },
    heading("History", "A time leads to the directory as it was then."),
    isCutShort && el("p.warn", "There is too much to read. Some events are missing here."),
    events.length
      ? el("ol", events.slice(0, EVENTS_SHOWN).map(item))
      : el("p.dim", "No file has been saved here, and nothing that was removed is still kept."),
  );
}

export function file(file, query) {
  const at = timeIn(query);
  const inline =
    file.target == null
      ? "It is so small that it lives in its entry, on the replicas of its directory's shard."
      : ["It leads to ", el("span.name", file.target)];
  return [
    top("file", file.path, at),
    el(
      "section.card",
      el(
        "div.figures",
        figure("Size", bytes(file.size)),
        figure("Kind", file.kind),
        figure("Mode", file.mode),
        figure("Owner", file.owner),
        figure("Changed", moment(file.changed)),
        file.spans && figure("Written in", file.spans.origin),
      ),
    ),
    el("section.card", { id: "spans" }, file.spans ? spans(file.path, file.spans, at) : el("p", inline)),
  ];
}

function spans(path, { regions, count, page }, at) {
  const row = (span) => [
    el("td", el("b", `${span.number}`), el("div.dim", `${bytes(span.size)} at ${bytes(span.offset)}`)),
    el(
      "td",
      `No. ${span.volume}`,
      el("div.dim", span.data_blocks === 1 ? "any one block will do" : `any ${span.data_blocks} blocks will do`),
    ),
    span.sites.map((blocks, index) =>
      el(
        "td",
        el(
          "div.blocks",
          blocks.length ? blocks.map((it) => block(it, regions[index])) : el("span.dim", "no disks yet"),
        ),
      ),
    ),
  ];
  const next = page.length ? page.at(-1).number + 1 : count;
  return [
    heading(
      `${count} ${count === 1 ? "span" : "spans"}`,
      "Each disk has just been asked for its block: ",
      Object.entries(BLOCK_STATES).map(([state, level]) => el(`span.chip.${level}`, state)),
    ),
    table([el("th", "Span"), el("th", "Volume"), regions.map((name) => el("th", name))], page.map(row)),
    next < count && el("a.next", address("file", path, { at, from: next }), "Next spans"),
  ];
}

function block({ node, disk, state }, region) {
  const name = node ?? "a node that has left";
  return el(
    `span.chip.block.${BLOCK_STATES[state]}`,
    { title: `${name}, disk ${disk}: ${state}` },
    name.replace(`${region}-`, ""),
  );
}
