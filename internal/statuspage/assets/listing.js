// A table with a text filter, a choice of subsets, sorting and paging. Only one page is in the DOM.
import { createElement, createNotice, createTable, createText, formatClock, formatCount, updateChildren } from "./common.js";
import { getParameter, setParameter } from "./query.js";

export class Listing {
  // Every row in the default order; those that isIncluded admits; those that match the subset and the text.
  #rows;
  #includedRows;
  #matchingRows;
  #pageIndex = 0;

  // options: {title, placeholder, pageSize, columns, subsets: {label: predicate}, isIncluded(row),
  // getSearchFields(row), compareRows(a, b)}. The first search field is the row's name.
  // A column with getSortValue(row) can be sorted, highest first.
  constructor(section, options) {
    this.options = options;
    const { id } = section;
    this.sortParameter = `${id}-sort`;
    this.filter = createElement("input", {
      type: "search", placeholder: options.placeholder, ariaLabel: `Filter ${options.title}`,
      value: getParameter(id), oninput: () => setParameter(id, this.filter.value),
    });
    this.subset = createElement("select", {
      ariaLabel: `Subset of ${options.title}`,
      onchange: () => setParameter(`${id}-subset`, this.subset.selectedIndex ? this.subset.value : ""),
    }, ...Object.keys(options.subsets).map((label) =>
      createElement("option", { value: label, selected: label.toLowerCase() === getParameter(`${id}-subset`).toLowerCase() }, label)));
    this.notice = Object.assign(createNotice("bad", ""), { hidden: true });
    this.table = createElement("div", { className: "scroll" });
    this.updateTime = createElement("small", {});
    this.range = createText("muted range", "Loading");
    this.previous = createElement("button", { disabled: true, onclick: () => this.#showPage(this.#pageIndex - 1) }, "Previous");
    this.next = createElement("button", { className: "next", disabled: true, onclick: () => this.#showPage(this.#pageIndex + 1) }, "Next");
    this.body = createElement("div", {}, this.table, createElement("div", { className: "pager" }, this.range, this.previous, this.next));
    const title = createElement("h2", {}, options.title, this.updateTime);
    section.append(createElement("div", { className: "heading" }, title, this.filter, this.subset), this.notice, this.body);
    addEventListener("parameterchange", ({ detail: name }) => {
      const isShared = ["tenant", "region"].includes(name);
      if (!this.#rows || !(isShared || name.startsWith(id))) return;
      if (isShared) this.#includeRows();
      this.#matchRows();
      this.#showPage(0);
    });
  }

  setRows(rows) {
    this.#rows = rows.toSorted(this.options.compareRows);
    this.notice.hidden = true;
    this.body.className = "";
    this.updateTime.textContent = `as of ${formatClock(Date.now())}`;
    this.refreshRows();
  }

  // Evaluates isIncluded again.
  refreshRows() {
    if (!this.#rows) return;
    this.#includeRows();
    this.#matchRows();
    this.#showPage(this.#pageIndex);
  }

  // Keeps the last rows, marked as outdated.
  setError(error) {
    this.notice.textContent = `${this.#rows ? "Outdated" : "Unknown"}: ${error.message}`;
    this.notice.hidden = false;
    this.body.className = "outdated";
    if (!this.#rows) this.range.textContent = "";
  }

  #includeRows() {
    const { isIncluded, subsets } = this.options;
    this.#includedRows = this.#rows.filter(isIncluded);
    for (const option of this.subset.options) {
      const label = `${option.value} (${formatCount(this.#includedRows.filter(subsets[option.value]).length)})`;
      if (option.text !== label) option.text = label;
    }
  }

  #matchRows() {
    const { columns, subsets, getSearchFields } = this.options;
    const terms = this.filter.value.toLowerCase().split(/\s+/).filter(Boolean);
    const rows = this.#includedRows.filter(subsets[this.subset.value]);
    const getSortValue = columns.find(({ title }) => title === getParameter(this.sortParameter))?.getSortValue;
    if (getSortValue) rows.sort((a, b) => getSortValue(b) - getSortValue(a));
    const [exactRows, otherRows] = [[], []];
    for (const row of rows) {
      const fields = terms.length ? getSearchFields(row) : [];
      const text = fields.join(" ").toLowerCase();
      if (!terms.every((term) => text.includes(term))) continue;
      (terms.includes(fields[0]?.toLowerCase()) ? exactRows : otherRows).push(row);
    }
    this.#matchingRows = exactRows.concat(otherRows);
  }

  #addSortButton(column) {
    if (!column.getSortValue) return column;
    const isSorted = column.title === getParameter(this.sortParameter);
    const onclick = () => setParameter(this.sortParameter, isSorted ? "" : column.title);
    const properties = { className: "link", title: "Sort with the highest first, or restore the order", onclick };
    return { ...column, title: createElement("button", properties, `${column.title} ${isSorted ? "↓" : "↕"}`) };
  }

  #showPage(pageIndex) {
    const { pageSize } = this.options;
    const rows = this.#matchingRows;
    this.#pageIndex = Math.max(0, Math.min(pageIndex, Math.ceil(rows.length / pageSize) - 1));
    const startIndex = this.#pageIndex * pageSize;
    const page = rows.slice(startIndex, startIndex + pageSize);
    const columns = this.options.columns.map((column) => this.#addSortButton(column));
    updateChildren(this.table, ...(page.length ? [createTable(columns, page)] : []));
    this.range.textContent = page.length
      ? `${formatCount(startIndex + 1)}–${formatCount(startIndex + page.length)} of ${formatCount(rows.length)}`
      : this.#rows.length ? "No match" : "None";
    this.previous.disabled = startIndex === 0;
    this.next.disabled = startIndex + pageSize >= rows.length;
  }
}
