// Live rates and waits. The page itself remembers the last two minutes.

import { count, el, heading, sum, table, wait } from "./draw.js";

const REMEMBERED_MS = 120_000;

/** For each kind of call, its recent rates over all regions. */
const past = new Map();

export function traffic(regions) {
  const rows = regions[0].calls.map(({ kind }, index) => {
    const calls = regions.map((region) => region.calls[index]);
    const rate = sum(calls.map((it) => it.per_second));
    return {
      rate,
      cells: [
        el("td", kind),
        el("td.trend", trend(remember(kind, rate))),
        el("td.number", el("b", count(rate))),
        calls.map(waits),
      ],
    };
  });
  const head = [
    el("th"),
    el("th"),
    el("th.number", "a second"),
    regions.map(({ name }) => el("th.number", name)),
  ];
  return el(
    "section.card.traffic",
    heading(
      `${count(sum(rows.map((row) => row.rate)))} calls a second`,
      "Waits at the servers: the median, and the slowest 1%.",
    ),
    table(
      head,
      rows.map((row) => row.cells),
    ),
  );
}

function waits({ per_second, median_ms, p99_ms, bound_ms, is_slow }) {
  if (median_ms == null) return el("td.number.dim", "–");
  const title = `${count(per_second)} a second${bound_ms ? `\nThe bound on the slowest 1% is ${bound_ms} ms.` : ""}`;
  return el(
    "td.number",
    { title },
    el("div.dim", wait(median_ms)),
    el(is_slow ? "b.warn" : "div", wait(p99_ms)),
  );
}

function remember(kind, rate) {
  const now = performance.now();
  const points = [...(past.get(kind) ?? []), { time: now, rate }].filter(
    ({ time }) => now - time < REMEMBERED_MS,
  );
  past.set(kind, points);
  return points;
}

function trend(points) {
  const [start, end] = [points[0].time, points.at(-1).time];
  const peak = Math.max(1, ...points.map(({ rate }) => rate));
  const line = points
    .map(({ time, rate }) => `${(100 * (time - start)) / (end - start || 1)},${29 - (26 * rate) / peak}`)
    .join(" ");
  return el(
    "svg",
    { viewBox: "0 0 100 30", preserveAspectRatio: "none" },
    el("path.area", { d: `M0,30 ${line} V30` }),
    el("path.line", { d: `M${line}` }),
  );
}
