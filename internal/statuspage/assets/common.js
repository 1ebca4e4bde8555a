// The API client, formatting and DOM construction. Text from the API only ever becomes a text node.

export const UNKNOWN = "unknown";
export const LOSS_WINDOW_SECONDS = 5;
const CALL_TIMEOUT_MILLISECONDS = 8000;

// Calls an AdminService method. In the JSON form, default values are absent and 64-bit integers are strings.
export async function callAdmin(method, request = {}) {
  const response = await fetch(`/epochvol.v1.AdminService/${method}`, {
    method: "POST",
    headers: { "Content-Type": "application/json" },
    body: JSON.stringify(request),
    signal: AbortSignal.timeout(CALL_TIMEOUT_MILLISECONDS),
  });
  if (response.ok) return response.json();
  const isJSON = response.headers.get("Content-Type")?.startsWith("application/json");
  throw new Error((isJSON ? (await response.json()).message : await response.text()) || `HTTP status ${response.status}`);
}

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
  ...["resyncing", "draining", "degraded", "throttled", "open"].map((state) => [state, "warning"]),
  ...["failed", "down", "exposed", "not serving"].map((state) => [state, "bad"]),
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

// Leaves equal content in place, so that a refresh keeps the focus and the selected text.
export function updateChildren(parent, ...children) {
  if (parent.childNodes.length !== children.length || children.some((child, index) => !child.isEqualNode(parent.childNodes[index]))) {
    parent.replaceChildren(...children);
  }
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

export function getLagSeverity(seconds) {
  if (seconds === undefined) return "muted";
  return seconds > LOSS_WINDOW_SECONDS ? "bad" : seconds > 2 ? "warning" : "";
}
