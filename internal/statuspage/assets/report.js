// The dialog with one failover's timeline and lost writes.
import { UNKNOWN, createBadge, createElement, createFacts, createNotice, createTable, createText, formatBytes, formatCount, formatSeconds, formatTime, formatUpperBound, updateChildren } from "./common.js";
import { callAdmin } from "./connection.js";

const PAGE_SIZE = 100;
const LOSS_WINDOW_NOTICE = "The loss window may be exceeded: a lost write can be over 5 s older than the last contact.";
const dialog = document.getElementById("report");
const lostWritesElement = document.getElementById("lost-writes");
let shownFailover;
// Identifies the latest request, so that a late answer to an earlier one is dropped.
let requestNumber = 0;

document.getElementById("report-close").onclick = () => dialog.close();

export function describeLoss(failover) {
  if (!failover.isLossPossible) return failover.isStandbyUncompared ? UNKNOWN : "none";
  if (failover.lostWriteCount !== undefined) return `${formatCount(failover.lostWriteCount)} (${formatBytes(failover.lostBytes)})`;
  return failover.minLostWriteCount ? `at least ${formatCount(failover.minLostWriteCount)}` : UNKNOWN;
}

// Returns the facts that are known without the old owner.
function listLossBounds(failover) {
  const { survivedBeforeTime, acknowledgedUntilTime, reportingClientCount } = failover;
  if (!failover.isLossPossible) return [];
  return [
    ["Survived", survivedBeforeTime ? `every write acknowledged before ${formatTime(survivedBeforeTime)}` : UNKNOWN],
    ["Old owner acknowledged", acknowledgedUntilTime ? `no write sent after ${formatUpperBound(acknowledgedUntilTime)}` : UNKNOWN],
    ["Flushed writes", failover.areFlushedWritesPreserved || failover.lostWriteCount === "0" ? "none was lost" : "may be lost"],
    ...(reportingClientCount ? [["Lists from clients", formatCount(reportingClientCount)]] : []),
  ];
}

function createTimeline(failover) {
  const steps = [
    ["Last contact", failover.lastContactTime], ["Failure detected", failover.detectedTime],
    ["Old epoch sealed", failover.sealedTime], ["Standby complete", failover.fetchedTime],
  ];
  const startTime = Date.parse(steps.find(([, time]) => time)?.[1]);
  return createElement("ol", { className: "timeline" }, ...steps.map(([label, time]) => createElement("li", {},
    createElement("strong", {}, label),
    createText("", time ? `+${formatSeconds((Date.parse(time) - startTime) / 1000)}` : UNKNOWN),
    createText("muted", time ? formatTime(time).slice(11) : ""))));
}

function renderSummary(failover) {
  const writeTime = failover.lastSurvivingWriteTime ? formatTime(failover.lastSurvivingWriteTime) : "an unknown time";
  const facts = [
    ["Report", createBadge(failover.state)],
    ["Reason", (failover.reason ?? UNKNOWN).replaceAll("_", " ")],
    ["From", `${failover.oldNode ?? UNKNOWN} in ${failover.oldRegion}, epoch ${failover.oldEpoch}`],
    ["To", `${failover.newNode ?? UNKNOWN} in ${failover.newRegion}, epoch ${failover.newEpoch}`],
    ["Last surviving write", `sequence ${formatCount(failover.lastSurvivingSequence)}, written at ${writeTime}`],
    ["Lost writes", describeLoss(failover)],
    ...listLossBounds(failover),
  ];
  updateChildren(document.getElementById("report-summary"),
    createFacts(facts),
    ...(failover.voidGuarantees ?? []).map((text) => createNotice("bad", `Void guarantee: ${text}`)),
    ...(failover.mayExceedLossWindow ? [createNotice("bad", LOSS_WINDOW_NOTICE)] : []),
    ...(failover.itemizationNote ? [createNotice("warning", failover.itemizationNote)] : []),
    createElement("h3", {}, "Timeline"), createTimeline(failover), createElement("h3", {}, "Lost writes of this volume"));
}

const LOST_WRITE_COLUMNS = [
  { title: "Sequence", className: "number", render: (write) => formatCount(write.sequence) },
  { title: "Epoch", className: "number", render: (write) => formatCount(write.epoch) },
  { title: "Kind", render: (write) => write.kind },
  { title: "Offset", className: "number", render: (write) => formatCount(write.offset) },
  { title: "Length", className: "number", render: (write) => formatCount(write.length) },
  { title: "Time", render: (write) => formatTime(write.time) },
  { title: "CRC-32C", render: (write) => write.checksum?.toString(16).padStart(8, "0") ?? UNKNOWN },
  { title: "Source", render: (write) => write.source?.replace("_", " ") ?? UNKNOWN },
];

// afterSequences holds the start of each page up to the one to show.
async function showLostWrites(afterSequences) {
  const number = ++requestNumber;
  const show = (...children) => number === requestNumber && lostWritesElement.replaceChildren(...children);
  const { volume, newEpoch, state, isLossPossible, lastSurvivingSequence, minLostWriteCount, hasSavedWrites } = shownFailover;
  if (!isLossPossible && shownFailover.isStandbyUncompared) {
    return show("No acknowledged write is missing if the promoted copy is correct. It has not been compared.");
  }
  if (!isLossPossible) return show("No acknowledged write is missing.");
  if (state !== "complete" && !minLostWriteCount && !hasSavedWrites) {
    return show(`Every write after sequence ${formatCount(lastSurvivingSequence)} is lost. Neither the old owner nor a client has listed one.`);
  }
  show("Loading");
  try {
    let response = { nextAfterSequence: afterSequences.at(-1) };
    do { // A page of the group's report may hold no write of this volume.
      response = await callAdmin("ListLostWrites", { name: volume, newEpoch, afterSequence: response.nextAfterSequence });
    } while (!response.lostWrites && response.nextAfterSequence && number === requestNumber);
    const writes = response.lostWrites?.slice(0, PAGE_SIZE);
    const nextAfterSequence = response.lostWrites?.length > PAGE_SIZE ? writes.at(-1).sequence : response.nextAfterSequence;
    show(
      createElement("div", { className: "scroll" }, writes ? createTable(LOST_WRITE_COLUMNS, writes) : "None listed."),
      createElement("div", { className: "pager" }, createText("muted range", `Page ${afterSequences.length}`),
        createElement("button", { disabled: afterSequences.length === 1, onclick: () => showLostWrites(afterSequences.slice(0, -1)) }, "Previous"),
        createElement("button", { className: "next", disabled: !nextAfterSequence, onclick: () => showLostWrites([...afterSequences, nextAfterSequence]) }, "Next")));
  } catch (error) {
    show(createNotice("bad", `Unknown: ${error.message}`), createElement("button", { onclick: () => showLostWrites(afterSequences) }, "Retry"));
  }
}

export function openReport(failover) {
  shownFailover = failover;
  document.getElementById("report-title").textContent = `Failover of ${failover.volume}`;
  renderSummary(failover);
  showLostWrites(["0"]);
  if (!dialog.open) dialog.showModal();
}

// Follows the shown report as the clients and the old owner add to it.
export function refreshReport(failovers) {
  const failover = dialog.open && failovers.find(({ volume, newEpoch }) => volume === shownFailover.volume && newEpoch === shownFailover.newEpoch);
  if (failover && JSON.stringify(failover) !== JSON.stringify(shownFailover)) openReport(failover);
}
