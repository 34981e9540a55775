// The first page: the verdicts, the regions and the map of shards.

import { bytes, count, el, figure, heading, percent, sum, wait } from "./draw.js";
import { traffic } from "./traffic.js";

const MARKS = { good: "✓", warn: "!", risk: "!", down: "✕" };
const LEVELS = { up: "good", draining: "warn", "catching-up": "warn", silent: "down", diverged: "down" };
const FINDINGS_SHOWN = 6;

/** The hues of leaders. None is red, which is for a shard that has no leader. */
const HUES = [225, 160, 300, 85, 265, 195, 125, 330];

export function overview({ cluster, safety, speed, regions, shards, coordinator }) {
  document.getElementById("cluster").textContent = `cluster ${cluster}`;
  document.title = `${MARKS[safety.level]} ${safety.headline} · Tidewater`;
  const backlog = Math.max(...regions.map((region) => region.backlog_bytes));
  const copied = backlog ? `Up to ${bytes(backlog)} awaits copying.` : "Nothing awaits copying.";
  const idle = regions.every((region) => region.calls.every((calls) => calls.per_second === 0));
  return [
    el(
      "div.verdicts",
      verdict(
        "safety",
        "Is my data safe?",
        safety,
        `Every replica answers, and every volume is whole. ${copied}`,
      ),
      verdict(
        "speed",
        "What is slow?",
        speed,
        idle
          ? "No calls are coming in."
          : "In every region, the servers answer 99% of calls within their bounds.",
      ),
    ),
    el("div.regions", regions.map(region)),
    el(
      "div.load",
      shardMap(shards, regions.find((it) => it.is_primary).sets.flat(), coordinator),
      traffic(regions),
    ),
  ];
}

function verdict(id, question, { level, headline, findings }, otherwise) {
  const hidden = findings.slice(FINDINGS_SHOWN).map((finding) => finding.text);
  return el(
    `section.card.verdict.${level}`,
    { id, role: "status" },
    el("span.mark", MARKS[level]),
    el(
      "div",
      el("h2", question),
      el("p.headline", headline),
      level === "good" && el("p.dim", otherwise),
      el(
        "ul",
        findings.slice(0, FINDINGS_SHOWN).map(finding),
        hidden.length > 0 && el("li", { title: hidden.join("\n") }, `and ${hidden.length} more`),
      ),
    ),
  );
}

function finding({ level, text, advice }) {
  return el(`li.${level}`, el("span", text, advice && el("div.dim", advice)));
}

function region(region) {
  const { name, is_primary, lag_ms, backlog_bytes, sets, storage } = region;
  return el(
    "section.card.region",
    el("div.heading", el("h3", name), is_primary && el("span.tag", "primary")),
    el(
      "div.figures",
      figure("Lag", is_primary ? "none" : wait(lag_ms), region.is_lagging ? "warn" : ""),
      figure("Copy backlog", bytes(backlog_bytes)),
      figure("Room for files", storage ? bytes(storage.available_bytes) : "–"),
    ),
    heading(is_primary ? "Voters" : "Learners"),
    sets.map((set) => el("div.members", set.map(member))),
    heading("Disks", storage && `${bytes(storage.used_bytes)} of ${bytes(storage.capacity_bytes)} used`),
    el("div.disks", region.disks.map(disk)),
    storage && repair(storage, region.restored_bytes_per_second),
  );
}

function member({ name, state }) {
  return el(`span.member.${LEVELS[state]}`, el("span", name), state !== "up" && state.replace("-", " "));
}

function disk({ id, node, state, is_nearly_full, used_bytes, capacity_bytes, volumes }) {
  const title = `${node}, disk ${id}\n${state}, ${bytes(used_bytes)} of ${bytes(capacity_bytes)}, in ${volumes} volumes`;
  return el(
    `span.disk.${state}.${is_nearly_full ? "full" : ""}`,
    { title, style: { "--share": percent(used_bytes, capacity_bytes) } },
    state === "silent" && "✕",
  );
}

function repair(
  { volumes, degraded_volumes: degraded, endangered_volumes: endangered, moving_volumes: moving },
  speed,
) {
  const doing = [`${volumes - degraded} of ${volumes} whole`];
  if (moving) doing.push(`${moving} being ${degraded ? "rebuilt" : "moved"}`);
  else if (degraded) doing.push("waiting for disks to return");
  if (speed) doing.push(`${bytes(speed)}/s`);
  const part = (level, number) => el(`span.${level}`, { style: { width: percent(number, volumes) } });
  return [
    heading(degraded ? "Repair" : "Volumes", doing.join(" · ")),
    el(
      "div.progress",
      part("good", volumes - degraded),
      part("warn", degraded - endangered),
      part("down", endangered),
    ),
  ];
}

function shardMap(shards, voters, coordinator) {
  const load = (shard) => shard.reads_per_second + shard.writes_per_second;
  const hue = (name) => HUES[voters.findIndex((voter) => voter.name === name) % HUES.length] ?? 0;
  const peak = Math.max(...shards.map(load));
  const cell = (shard, number) => {
    const rates = `${count(shard.reads_per_second)} reads and ${count(shard.writes_per_second)} writes a second`;
    const style = {
      "--hue": hue(shard.leader),
      "--heat": Math.sqrt(load(shard) / Math.max(peak, 10)).toFixed(2),
    };
    const title = `shard ${number}, led by ${shard.leader ?? "nobody"}\n${rates}`;
    return shard.leader ? el("span.shard", { title, style }) : el("span.shard.leaderless", { title }, "✕");
  };
  const leader = ({ name }) => {
    const led = shards.filter((shard) => shard.leader === name);
    const title = `${count(sum(led.map(load)))} reads and writes a second`;
    return el(
      "span.key",
      { title, style: { "--hue": hue(name) } },
      name,
      el("span.dim", `leads ${led.length}`),
    );
  };
  const busiest = shards.findIndex((shard) => load(shard) === peak);
  const columns = Math.min(shards.length, 2 ** Math.ceil(Math.log2(Math.sqrt(2 * shards.length))));
  return el(
    "section.card",
    heading(`${shards.length} shards`, "Colour is the leader, and depth the load."),
    el("div.shards", { style: { "--columns": columns } }, shards.map(cell)),
    el("div.legend", voters.map(leader)),
    el(
      "p.dim.note",
      `${coordinator ?? "Nobody"} leads the coordinator. `,
      peak > 0 &&
        `The busiest is shard ${busiest}, at ${count(peak)}/s, and the mean is ${count(sum(shards.map(load)) / shards.length)}/s.`,
    ),
  );
}
