// The busiest users, machines and directories.

import { el, heading, table } from "./draw.js";

export function top({ ops_per_s: all, users, clients, directories, silent_nodes: silent }) {
  const numbers = ({ ops_per_s: calls, writes_per_s: writes, read_bytes_per_s: read, write_bytes_per_s: written }) =>
    [calls.toFixed(1), writes.toFixed(1), `${all ? Math.round((100 * calls) / all) : 0}%`, (read / 1e6).toFixed(1), (written / 1e6).toFixed(1)].map((it) => el("td.number", it));
  const card = (id, title, kind, rows, name) =>
    el(
      "section.card",
      { id },
      heading(title, "In the last few seconds.", silent.length > 0 && ` No answer from ${silent.join(", ")}.`),
      table(
        [el("th", kind), ["Calls a second", "Writes a second", "Share", "MB/s read", "MB/s written"].map((text) => el("th.number", text))],
        rows.map((row) => [el("td", el("span.name", name(row))), numbers(row)]),
      ),
    );
  return [
    card("top-users", "Busiest users", "User", users, (it) => `${it.uid}`),
    card("top-machines", "Busiest machines", "Address", clients, (it) => it.address),
    card("top-directories", "Busiest directories", "Path", directories, (it) => it.path ?? "(removed)"),
  ];
}
