// Formatting and DOM construction. Text from the API only ever becomes a text node.

export const UNKNOWN = "unknown";
export const LOSS_WINDOW_SECONDS = 5;

export function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

export function createText(className, text) {
  return createElement("span", { className }, text);
}

export function createNotice(severity, text) {
  return createElement("p", { className: `notice ${severity}` }, text);
}

const SEVERITIES = new Map([
  ...["active", "up", "protected", "complete"].map((state) => [state, "good"]),
  ...["resyncing", "draining", "degraded", "throttled", "open", "waiting", "cloning"].map((state) => [state, "warning"]),
  ...["failed", "down", "exposed", "not serving", "unreachable", "ongoing", "full"].map((state) => [state, "bad"]),
]);

export function createBadge(state = UNKNOWN) {
  return createText(`badge ${SEVERITIES.get(state) ?? "muted"}`, state);
}

export function createProgress(value, total) {
  return createElement("progress", { max: 1, value: Number(total) > 0 ? Math.min(1, Number(value ?? 0) / Number(total)) : 0 });
}

// Each column is {title, render(row), className}.
export function createTable(columns, rows) {
  const createRow = (tag, getContent) =>
    createElement("tr", {}, ...columns.map((column) => createElement(tag, { className: column.className ?? "" }, ...[getContent(column)].flat())));
  return createElement("table", {},
    createElement("thead", {}, createRow("th", (column) => column.title)),
    createElement("tbody", {}, ...rows.map((row) => createRow("td", (column) => column.render(row) ?? "–"))));
}

// Each fact is [label, content].
export function createFacts(facts) {
  return createElement("dl", {}, ...facts.flatMap(([label, content]) =>
    [createElement("dt", {}, label), createElement("dd", {}, ...[content].flat())]));
}

// Changes only what differs, so that a refresh keeps the focus and the selected text.
export function updateChildren(parent, ...children) {
  while (parent.childNodes.length > children.length) parent.lastChild.remove();
  children.forEach((child, index) => {
    const existing = parent.childNodes[index];
    if (!existing) return parent.append(child);
    if (!existing.cloneNode().isEqualNode(child.cloneNode())) return existing.replaceWith(child);
    existing.onclick = child.onclick;
    updateChildren(existing, ...child.childNodes);
  });
}

export function formatCount(value = 0) {
  return BigInt(value).toLocaleString("en-US");
}

export function formatBytes(value = 0) {
  const units = ["B", "KiB", "MiB", "GiB", "TiB", "PiB"];
  const exponent = Math.min(units.length - 1, Math.floor(Math.log2(Math.max(1, Number(value))) / 10));
  return `${Number((Number(value) / 1024 ** exponent).toFixed(1))} ${units[exponent]}`;
}

export function formatSeconds(seconds) {
  if (!Number.isFinite(seconds)) return UNKNOWN;
  if (seconds < 1) return `${Math.round(seconds * 1000)} ms`;
  if (seconds < 120) return `${seconds.toFixed(1)} s`;
  return seconds < 7200 ? `${Math.round(seconds / 60)} min` : `${(seconds / 3600).toFixed(1)} h`;
}

export function formatTime(timestamp) {
  return timestamp ? new Date(timestamp).toISOString().replace("T", " ").replace("Z", " UTC") : UNKNOWN;
}

// Date.parse truncates to milliseconds, and an upper bound must be rounded up.
export function formatUpperBound(timestamp) {
  return formatTime(Date.parse(timestamp) + 1);
}

export function formatClock(timestamp) {
  return `${formatTime(timestamp).slice(11, 19)} UTC`;
}

export function getLagSeverity(seconds) {
  if (seconds === undefined) return "muted";
  return seconds > LOSS_WINDOW_SECONDS ? "bad" : seconds > 2 ? "warning" : "";
}
