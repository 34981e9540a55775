// Making elements, and writing figures. A string only ever becomes text, never markup.

/** `el("td.number", {title}, ...children)`. The attributes are optional, and empty children are left out. */
export function el(selector, ...rest) {
  const [tag, ...classes] = selector.split(".");
  const element = ["svg", "path"].includes(tag)
    ? document.createElementNS("http://www.w3.org/2000/svg", tag)
    : document.createElement(tag);
  element.classList.add(...classes.filter(Boolean));
  const { style = {}, ...attributes } = rest[0]?.constructor === Object ? rest.shift() : {};
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  for (const [name, value] of Object.entries(style)) element.style.setProperty(name, value);
  element.append(...rest.flat(Infinity).filter((child) => child != null && child !== false));
  return element;
}

/** Makes `old` look like `fresh`. What has not changed stays, with its selection and its tooltip. */
export function patch(old, fresh) {
  if (old.isEqualNode(fresh)) return;
  if (old.nodeName !== fresh.nodeName || !old.attributes) return old.replaceWith(fresh);
  for (const { name } of [...old.attributes]) if (!fresh.hasAttribute(name)) old.removeAttribute(name);
  for (const { name, value } of fresh.attributes) {
    if (name === "style") old.style.cssText = value;
    else old.setAttribute(name, value);
  }
  const [olds, freshes] = [[...old.childNodes], [...fresh.childNodes]];
  freshes.forEach((child, index) => (olds[index] ? patch(olds[index], child) : old.append(child)));
  olds.slice(freshes.length).forEach((child) => child.remove());
}

export function table(head, rows) {
  return el(
    "table",
    el("thead", el("tr", head)),
    el(
      "tbody",
      rows.map((cells) => el("tr", cells)),
    ),
  );
}

export function heading(title, ...aside) {
  return el("div.heading", el("h2", title), el("span.dim", aside));
}

export function figure(label, value, level = "") {
  return el("div.figure", el("span.dim", label), el(`b.${level}`, value));
}

export const percent = (part, whole) => `${whole ? (100 * part) / whole : 0}%`;

export const sum = (numbers) => numbers.reduce((total, number) => total + number, 0);

const round = (value) =>
  value >= 100 ? value.toFixed(0) : `${Number(value.toPrecision(value >= 1 ? 3 : 2))}`;

function scaled(value, step, units) {
  const power = Math.min(units.length - 1, Math.floor(Math.log(Math.max(value, 1)) / Math.log(step)));
  return round(value / step ** power) + units[power];
}

export const bytes = (value) => scaled(value, 1024, [" B", " KiB", " MiB", " GiB", " TiB", " PiB"]);

export const count = (value) => scaled(value < 10 ? value : Math.round(value), 1000, ["", "k", "M", "G"]);

export function wait(ms) {
  if (ms == null) return "–";
  if (ms < 0.1) return "<0.1 ms";
  if (ms < 1000) return `${ms < 10 ? ms.toFixed(1) : ms.toFixed(0)} ms`;
  return ms < 120e3 ? `${round(ms / 1000)} s` : `${round(ms / 60e3)} min`;
}

/** A time that the server gave, in nanoseconds. */
export function moment(nanoseconds) {
  const text = new Date(Number(BigInt(nanoseconds) / 1_000_000n)).toISOString();
  return `${text.slice(0, 10)} ${text.slice(11, 19)} UTC`;
}
