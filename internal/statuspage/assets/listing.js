// A table with a text filter, a choice of subsets, and paging. Only one page is in the DOM.
import { createElement, createNotice, createTable, createText, formatCount, updateChildren } from "./common.js";

export class Listing {
  #rows;
  #pageIndex = 0;

  // options: {title, placeholder, pageSize, columns, subsets: {label: predicate}, getSearchText(row), compareRows(a, b)}
  constructor(section, options) {
    this.options = options;
    const showPage = (pageIndex) => {
      this.#pageIndex = pageIndex;
      this.#render();
    };
    this.filter = createElement("input", { type: "search", placeholder: options.placeholder, ariaLabel: `Filter ${options.title}`, oninput: () => showPage(0) });
    this.subset = createElement("select", { ariaLabel: `Subset of ${options.title}`, onchange: () => showPage(0) },
      ...Object.keys(options.subsets).map((label) => createElement("option", { value: label }, label)));
    this.notice = Object.assign(createNotice("bad", ""), { hidden: true });
    this.table = createElement("div", { className: "scroll" });
    this.range = createText("muted range", "Loading");
    this.previous = createElement("button", { disabled: true, onclick: () => showPage(this.#pageIndex - 1) }, "Previous");
    this.next = createElement("button", { className: "next", disabled: true, onclick: () => showPage(this.#pageIndex + 1) }, "Next");
    this.body = createElement("div", {}, this.table, createElement("div", { className: "pager" }, this.range, this.previous, this.next));
    section.append(createElement("div", { className: "heading" }, createElement("h2", {}, options.title), this.filter, this.subset), this.notice, this.body);
  }

  setRows(rows) {
    this.#rows = rows.toSorted(this.options.compareRows);
    this.notice.hidden = true;
    this.body.className = "";
    for (const option of this.subset.options) {
      const label = `${option.value} (${formatCount(rows.filter(this.options.subsets[option.value]).length)})`;
      if (option.text !== label) option.text = label;
    }
    this.#render();
  }

  // Keeps the last rows, marked as outdated.
  setError(error) {
    this.notice.textContent = `${this.#rows ? "Outdated" : "Unknown"}: ${error.message}`;
    this.notice.hidden = false;
    this.body.className = "outdated";
    if (!this.#rows) this.range.textContent = "";
  }

  #render() {
    if (!this.#rows) return;
    const { pageSize, columns, subsets, getSearchText } = this.options;
    const terms = this.filter.value.toLowerCase().split(/\s+/).filter(Boolean);
    const rows = this.#rows.filter(subsets[this.subset.value]).filter((row) => terms.every((term) => getSearchText(row).toLowerCase().includes(term)));
    this.#pageIndex = Math.max(0, Math.min(this.#pageIndex, Math.ceil(rows.length / pageSize) - 1));
    const startIndex = this.#pageIndex * pageSize;
    const page = rows.slice(startIndex, startIndex + pageSize);
    updateChildren(this.table, ...(page.length ? [createTable(columns, page)] : []));
    this.range.textContent = page.length
      ? `${formatCount(startIndex + 1)}–${formatCount(startIndex + page.length)} of ${formatCount(rows.length)}`
      : this.#rows.length ? "No match" : "None";
    this.previous.disabled = startIndex === 0;
    this.next.disabled = startIndex + pageSize >= rows.length;
  }
}
