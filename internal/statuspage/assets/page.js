// Polls the administration API and renders the page.
import {
  UNKNOWN, createBadge, createElement, createNotice, createProgress, createTable, createText,
  formatBytes, formatClock, formatCount, formatSeconds, formatTime, formatUpperBound, getLagSeverity, updateChildren,
} from "./common.js";
import {
  RefusalError, STALE_MILLISECONDS, callAdmin, canSwitch, controllers, listFailures, pollStatus,
  selectedController, sleepFor,
} from "./connection.js";
import { describeLosses, isLostOrUnknown, renderFailback, renderIncidents, selectIncidents, selectLosses } from "./incidents.js";
import { addLagSample } from "./lag_plot.js";
import { Listing } from "./listing.js";
import { matchesParameter, setChoices } from "./query.js";
import { describeLoss, openReport, refreshReport } from "./report.js";

const RETRY_INTERVAL_MILLISECONDS = 1000;
const LISTING_INTERVAL_MILLISECONDS = 2000;
// Listing 40,000 volumes takes the active controller's time, so it is repeated only every 20 s.
const INTERVAL_MILLISECONDS_PER_ROW = 0.5;
const MAX_WARNING_COUNT = 8;

const getElement = (id) => document.getElementById(id);
const compareNames = new Intl.Collator("en", { numeric: true }).compare;

let tenantsByVolume = new Map();
let upNodeNames = new Set();
let lastStatusTime;
let staleTimer;

const isUp = (node) => ["up", "draining"].includes(node.state);
// A region stays active for region_timeout after its last node has stopped answering.
const isUnreachable = (region, nodes) => region.state !== "failed" && !nodes.some((node) => node.region === region.name && isUp(node));
const isUnprotected = (volume) => volume.protection !== "protected";
const isUnserved = (volume) => !volume.isServing && !volume.isCloning;
const hasTooFewCopies = (volume) => volume.fullCopyCount !== undefined && volume.fullCopyCount < 2;
const findBackfill = (volume) => volume.backfill ?? volume.witnessBackfill ?? volume.mirrorBackfill;
const getUrgency = (volume) => 8 * isUnserved(volume) + 4 * (volume.protection === "exposed") + 2 * isUnprotected(volume) + Number(volume.isThrottled ?? false);

function describeVolumeState(volume) {
  if (volume.isCloning) return createBadge("cloning");
  return [createBadge(volume.protection), volume.isThrottled ? createBadge("throttled") : "", volume.isServing ? "" : createBadge("not serving")];
}

function describeFullCopies(volume) {
  if (volume.fullCopyCount !== undefined) return createText(hasTooFewCopies(volume) ? "bad" : "", formatCount(volume.fullCopyCount));
  return createText("muted", volume.minFullCopyCount ? `at least ${volume.minFullCopyCount}` : UNKNOWN);
}

function describeVolumeActivity(volume) {
  if (volume.blockedReason) return createText("bad", volume.blockedReason);
  if (isUnserved(volume) && volume.recoveryState === "pending") return createText("bad", `waits for ${volume.node} to return or be replaced`);
  if (findBackfill(volume)) {
    const { transferredBytes, estimatedTotalBytes, estimatedRemainingSeconds } = findBackfill(volume);
    const role = volume.backfill ? "standby" : volume.witnessBackfill ? "witness" : "mirror";
    return [createProgress(transferredBytes, estimatedTotalBytes), `${role}: ${formatSeconds(estimatedRemainingSeconds)} left`];
  }
  if (volume.isCloning) return "serves once another region holds its data";
  if (volume.targetRegion) return `moving to ${volume.targetRegion}`;
  if (!volume.isServing) return createText("bad", `${volume.node} has not reported that it serves`);
  return volume.region === volume.homeRegion ? "" : createText("muted", `home is ${volume.homeRegion}`);
}

const volumeListing = new Listing(getElement("volumes"), {
  title: "Volumes", placeholder: "Name, group or node", pageSize: 15,
  subsets: {
    All: () => true,
    Unprotected: isUnprotected,
    "Under 2 copies": hasTooFewCopies,
    Throttled: (volume) => volume.isThrottled,
    "Not serving": isUnserved,
    Resynchronizing: (volume) => findBackfill(volume) && !volume.isCloning,
    "Away from home": (volume) => volume.region !== volume.homeRegion,
  },
  isIncluded: (volume) => matchesParameter("tenant", volume.tenant) && matchesParameter("region", volume.region),
  getSearchFields: (volume) => [volume.name, volume.group, volume.node, volume.standbyNode],
  compareRows: (a, b) => getUrgency(b) - getUrgency(a) || compareNames(a.name, b.name),
  columns: [
    { title: "Name", className: "wrap", render: (volume) => volume.name },
    { title: "Tenant", render: (volume) => volume.tenant },
    { title: "State", render: describeVolumeState },
    {
      title: "Lag", className: "number", getSortValue: (volume) => volume.lagSeconds ?? -1,
      render: (volume) => createText(getLagSeverity(volume.lagSeconds), formatSeconds(volume.lagSeconds)),
    },
    { title: "Region", render: (volume) => volume.region },
    { title: "Owner", render: (volume) => volume.node },
    { title: "Standby", render: (volume) => volume.standbyNode },
    { title: "Mode", render: (volume) => volume.mode },
    { title: "Size", className: "number", render: (volume) => formatBytes(volume.sizeBytes) },
    { title: "Epoch", className: "number", render: (volume) => volume.epoch },
    { title: "Full copies", className: "number", render: describeFullCopies },
    { title: "Activity", className: "wrap", render: describeVolumeActivity },
    { title: "URI", className: "uri", render: (volume) => volume.uri },
  ],
});

const getDetectionSecond = (failover) => Math.floor(Date.parse(failover.detectedTime) / 1000) || 0;

const failoverListing = new Listing(getElement("failovers"), {
  title: "Failovers", placeholder: "Volume or node", pageSize: 10,
  subsets: {
    All: () => true,
    Open: (failover) => failover.state === "open",
    "With lost writes": (failover) => Number(failover.lostWriteCount ?? failover.minLostWriteCount) > 0 || failover.itemizationNote,
    Forced: (failover) => failover.voidGuarantees,
  },
  isIncluded: (failover) => matchesParameter("tenant", tenantsByVolume.get(failover.volume)) &&
    matchesParameter("region", failover.oldRegion, failover.newRegion),
  getSearchFields: (failover) => [failover.volume, failover.oldNode, failover.newNode],
  compareRows: (a, b) => getDetectionSecond(b) - getDetectionSecond(a) || compareNames(a.volume, b.volume),
  columns: [
    { title: "Volume", className: "wrap", render: (failover) => createElement("button", { className: "link", onclick: () => openReport(failover) }, failover.volume) },
    { title: "Detected", render: (failover) => formatTime(failover.detectedTime) },
    { title: "Reason", render: (failover) => failover.reason?.replaceAll("_", " ") },
    { title: "Regions", render: (failover) => `${failover.oldRegion} → ${failover.newRegion}` },
    { title: "Epochs", render: (failover) => `${failover.oldEpoch} → ${failover.newEpoch}` },
    { title: "Last surviving sequence", className: "number", render: (failover) => formatCount(failover.lastSurvivingSequence) },
    { title: "Lost writes", render: describeLoss },
    { title: "Report", render: (failover) => createBadge(failover.state) },
  ],
});

const lossListing = new Listing(getElement("losses"), {
  title: "Loss by tenant", placeholder: "Tenant", pageSize: 5,
  subsets: { All: () => true, "Lost or unknown": isLostOrUnknown },
  isIncluded: (loss) => matchesParameter("tenant", loss.tenant) && matchesParameter("region", loss.incident.region),
  getSearchFields: (loss) => [loss.tenant],
  compareRows: (a, b) => b.incident.id - a.incident.id,
  columns: [
    { title: "Tenant", render: (loss) => loss.tenant },
    { title: "Incident", className: "number", render: (loss) => loss.incident.id },
    { title: "Volumes", className: "number", render: (loss) => formatCount(loss.volumeCount) },
    { title: "Lost writes", render: (loss) => describeLosses([loss]) },
    { title: "Loss possible from", render: (loss) => loss.survivedBeforeTime && formatTime(loss.survivedBeforeTime) },
    { title: "Until", render: (loss) => loss.acknowledgedUntilTime && formatUpperBound(loss.acknowledgedUntilTime) },
  ],
});

function describeNodeSpace(node) {
  if (!isUp(node) || !node.capacityBytes) return createText("muted", UNKNOWN);
  const text = `${formatBytes(node.liveBytes)} of ${formatBytes(node.capacityBytes)}`;
  return [createProgress(node.liveBytes, node.capacityBytes), text, ...(node.isFull ? [" ", createBadge("full")] : [])];
}

// The state "down" implies the cause "silent".
function describeNodeState({ state, healthCause = "silent", blockedReason }) {
  const cause = healthCause === "silent" ? "" : createText("badge bad", healthCause.replaceAll("_", " "));
  return [createBadge(state), cause, blockedReason ? createText("bad", blockedReason) : ""];
}

const hasNodeFault = (node) => Boolean(node.state !== "up" || node.healthCause || node.isFull);

const nodeListing = new Listing(getElement("nodes"), {
  title: "Nodes", placeholder: "Name or version", pageSize: 12,
  subsets: { All: () => true, "Not up": (node) => node.state !== "up", "With a fault": hasNodeFault },
  isIncluded: (node) => matchesParameter("region", node.region),
  getSearchFields: (node) => [node.name, node.version],
  compareRows: (a, b) => hasNodeFault(b) - hasNodeFault(a) || compareNames(a.name, b.name),
  columns: [
    { title: "Name", render: (node) => node.name },
    { title: "Region", render: (node) => node.region },
    { title: "State", className: "wrap", render: describeNodeState },
    { title: "Space", render: describeNodeSpace },
    ...["Owner", "Standby", "Witness", "Mirror"].map((title) => ({ title, className: "number", render: (node) => formatCount(node[`${title.toLowerCase()}Count`]) })),
    { title: "Version", render: (node) => node.version },
  ],
});

// A controller of 77829a80 omits a lag of 0.
function getWorstLag(status) {
  return status && (status.protectionCounts?.unknown ?? 0) < (status.volumeCount ?? 0) ? (status.maxLagSeconds ?? 0) : undefined;
}

// An undefined status renders every value as unknown.
function renderSummary(status) {
  const createTile = (label, value, severity, detail) => createElement("div", { className: "tile" },
    createText("", label), createElement("strong", { className: status ? severity : "muted" }, status ? value : UNKNOWN), createText("", status ? detail : "\u00a0"));
  const createCountTile = (label, count, severity, detail) => createTile(label, formatCount(count), count ? severity : "", detail);
  const { protected: protectedCount = 0, ...otherCounts } = status?.protectionCounts ?? {};
  const otherStates = Object.entries(otherCounts).filter(([, count]) => count).sort().map(([state, count]) => `${formatCount(count)} ${state}`);
  const worstLag = getWorstLag(status);
  const { fullCopyCounts = {}, unknownCopiesVolumeCount: unknownCopiesCount = 0, cloningVolumeCount: cloningCount = 0 } = status ?? {};
  const fewCopiesCount = (fullCopyCounts[0] ?? 0) + (fullCopyCounts[1] ?? 0);
  const copiesDetail = unknownCopiesCount ? `unknown for ${formatCount(unknownCopiesCount)}` : "full and reachable";
  updateChildren(getElement("summary"),
    createCountTile("Volumes", status?.volumeCount, "", `${formatCount(protectedCount)} protected`),
    status?.unservedVolumeCount === undefined
      ? createTile("Not serving", UNKNOWN, "muted", "see the table of volumes")
      : createCountTile("Not serving", status.unservedVolumeCount, "bad", cloningCount ? `besides ${formatCount(cloningCount)} cloning` : "volumes"),
    createCountTile("Unprotected", (status?.volumeCount ?? 0) - protectedCount, otherCounts.exposed > cloningCount ? "bad" : "warning",
      (otherStates.join(", ") || "volumes") + (cloningCount ? `; ${formatCount(cloningCount)} cloning` : "")),
    unknownCopiesCount && !fewCopiesCount
      ? createTile("Under 2 copies", UNKNOWN, "muted", copiesDetail)
      : createCountTile("Under 2 copies", fewCopiesCount, "bad", copiesDetail),
    createTile("Worst lag", status?.volumeCount ? formatSeconds(worstLag) : "–", getLagSeverity(worstLag),
      otherCounts.unknown ? `unknown for ${formatCount(otherCounts.unknown)} of ${formatCount(status.volumeCount)}` : "over all volumes"),
    createCountTile("Throttled", status?.throttledVolumeCount, "warning", "volumes"),
    status?.lagBreachCount === undefined
      ? createTile("Lag breaches", UNKNOWN, status?.minLagBreachCount ? "bad" : "muted", `at least ${formatCount(status?.minLagBreachCount)}`)
      : createCountTile("Lag breaches", Number(status.lagBreachCount), "bad",
        status.lagBreaches ? `latest at ${formatClock(status.lagBreaches[0].time)}` : "above 5 s"),
    createCountTile("Open reports", status?.openFailoverCount, "warning", "loss not fully itemized"));
}

function renderTopology({ regions = [], links = [], nodes = [] }) {
  updateChildren(getElement("regions"), ...regions.map((region) => {
    const regionNodes = nodes.filter((node) => node.region === region.name);
    const upCount = regionNodes.filter(isUp).length;
    const facts = [`${upCount} of ${regionNodes.length} nodes up`, `${formatCount(region.ownedVolumeCount)} ${region.ownedVolumeCount === 1 ? "volume" : "volumes"}`];
    if (region.awayVolumeCount) facts.push(`${formatCount(region.awayVolumeCount)} away`);
    const state = isUnreachable(region, nodes) ? "unreachable" : region.state;
    return createElement("div", { className: "region" }, createElement("strong", {}, region.name), createBadge(state), createText("muted", facts.join(" · ")));
  }));
  const describeLink = (from, to) => {
    if (from === to) return "";
    const link = links.find(({ fromRegion, toRegion }) => fromRegion === from.name && toRegion === to.name);
    if (!link?.isUp) return createBadge(link ? "down" : UNKNOWN);
    return [createBadge("up"), link.roundTripSeconds === undefined ? "" : formatSeconds(link.roundTripSeconds)];
  };
  updateChildren(getElement("links"), createTable(
    [{ title: "Round trip", render: (from) => `from ${from.name}` }, ...regions.map((to) => ({ title: `to ${to.name}`, render: (from) => describeLink(from, to) }))],
    regions));
}

// A finished copy leaves both sums of backfill, so their ratio is no progress.
function renderResynchronization({ regions = [], backfill }) {
  const describePending = (count = 0) => `${formatCount(count)} more ${count === 1 ? "replica is" : "replicas are"}`;
  const facts = regions.filter((region) => region.state === "resyncing")
    .map((region) => `${region.name} becomes active after ${describePending(region.pendingReplicaCount)} complete and verified`);
  const title = facts.length ? "Resynchronization" : "Copies in progress";
  if (backfill) {
    const remainingBytes = Math.max(0, Number(backfill.estimatedTotalBytes ?? 0) - Number(backfill.transferredBytes ?? 0));
    facts.unshift(`left to copy: ${backfill.estimatedTotalBytes ? `about ${formatBytes(remainingBytes)}` : UNKNOWN}`,
      `time left: ${formatSeconds(backfill.estimatedRemainingSeconds)}`,
      `the unfinished copies have ${formatBytes(backfill.transferredBytes)} of about ${formatBytes(backfill.estimatedTotalBytes)}`);
  }
  const section = getElement("resynchronization");
  section.hidden = facts.length === 0;
  updateChildren(section, createElement("h2", {}, title), createText("muted", facts.join(" · ")));
}

function renderBreaches({ lagBreaches = [], lagBreachCount, minLagBreachCount }) {
  const section = getElement("breaches");
  section.hidden = lagBreaches.length === 0;
  const scope = createElement("small", {}, `latest ${lagBreaches.length} of ${lagBreachCount ? "" : "at least "}${formatCount(lagBreachCount ?? minLagBreachCount)}`);
  const table = createTable([
    { title: "Time", render: (breach) => formatTime(breach.time) },
    { title: "Volume", className: "wrap", render: (breach) => breach.volume },
    { title: "Owner", render: (breach) => breach.node },
  ], lagBreaches);
  updateChildren(section, createElement("h2", {}, "Lag breaches", scope), createElement("div", { className: "scroll" }, table));
}

function describeConnection(controller) {
  const { error, answerTime } = controller;
  if (!canSwitch) return undefined;
  if (error instanceof RefusalError) return createText("bad", error.message);
  if (error || performance.now() - (answerTime ?? 0) >= STALE_MILLISECONDS) return createText("bad", "no answer");
  if (!answerTime) return "connecting";
  return controller === selectedController ? "in use" : "answers";
}

// Without a status, only the browser's own observations are known.
function renderControllers(status) {
  const findReport = ({ name }) => status?.controllers?.find((report) => report.name === name);
  updateChildren(getElement("controllers"), createTable([
    { title: "Name", render: (controller) => controller.name },
    { title: "Region", render: (controller) => controller.region },
    { title: "State", render: (controller) => createBadge(findReport(controller)?.state) },
    { title: "Version", render: (controller) => findReport(controller)?.version },
    { title: "From this browser", className: "wrap", render: describeConnection },
  ], controllers));
}

// An undefined status means that the last one is stale.
function renderOverview(status, notices) {
  document.body.classList.toggle("stale", !status);
  document.title = status ? "epochvol status" : "Stale: epochvol status";
  renderSummary(status);
  renderControllers(status);
  addLagSample(getElement("lag-plot"), getWorstLag(status));
  updateChildren(getElement("notices"), ...notices);
  clearTimeout(staleTimer);
  staleTimer = setTimeout(renderStaleStatus, status ? STALE_MILLISECONDS : RETRY_INTERVAL_MILLISECONDS);
}

function renderStaleStatus() {
  const summary = lastStatusTime ? `Stale: the dimmed values are from ${formatClock(lastStatusTime)} or earlier` : "No status yet";
  getElement("connection").textContent = "Reconnecting";
  renderOverview(undefined, [createNotice("bad", `${summary}. The cluster's state is unknown: ${listFailures().join("; ")}.`)]);
}

// Describes the failures that are no incident, or not yet.
function createOutageNotices({ regions = [], nodes = [], controllers: reports = [] }) {
  const describeOutage = (name) => (nodes.every((node) => node.region !== name || node.healthCause === "silent")
    ? `No node of region ${name} answers.`
    : `Nodes of region ${name} answer, but none is up: each needs a working disk and contact with another region.`);
  return [
    ...regions.filter((region) => isUnreachable(region, nodes))
      .map(({ name }) => createNotice("bad", `${describeOutage(name)} The region has not been declared failed yet.`)),
    ...reports.filter(({ state }) => state === "unreachable")
      .map(({ name }) => createNotice("warning", `Controller ${name} is unreachable. Failovers need a majority of the controllers.`)),
  ];
}

function renderStatus(status) {
  const { warnings = [], nodes = [], regions = [] } = status;
  const notices = warnings.slice(0, MAX_WARNING_COUNT);
  if (warnings.length > MAX_WARNING_COUNT) notices.push(`${warnings.length - MAX_WARNING_COUNT} more warnings; run "epochvol status" for all`);
  lastStatusTime = Date.now();
  getElement("connection").textContent = `Connected to ${selectedController.name} · updated ${formatClock(lastStatusTime)}`;
  renderOverview(status, [...createOutageNotices(status), ...notices.map((text) => createNotice("warning", text))]);
  const failedNode = nodes.find((node) => !isUp(node) && upNodeNames.has(node.name));
  if (failedNode) volumeListing.setError(new Error(`node ${failedNode.name} has stopped answering since`));
  upNodeNames = new Set(nodes.filter(isUp).map((node) => node.name));
  renderTopology(status);
  renderResynchronization(status);
  renderFailback(getElement("failback"), status);
  renderBreaches(status);
  setChoices("region", regions.map((region) => region.name));
  nodeListing.setRows(nodes);
}

// Passes the response's field to onRows, with one call in flight at a time. A hidden page makes no call.
async function pollListing(listing, method, request, field, onRows) {
  for (;;) {
    if (document.hidden) {
      await new Promise((resolve) => document.addEventListener("visibilitychange", resolve, { once: true }));
    }
    try {
      const rows = (await callAdmin(method, request))[field] ?? [];
      onRows(rows);
      await sleepFor(Math.max(LISTING_INTERVAL_MILLISECONDS, rows.length * INTERVAL_MILLISECONDS_PER_ROW));
    } catch (error) {
      listing.setError(error);
      await sleepFor(RETRY_INTERVAL_MILLISECONDS);
    }
  }
}

getElement("origin-notice").hidden = canSwitch;
getElement("origin-notice").append(controllers.map(({ origin }) => origin).join(", "));
setChoices("tenant", []);
setChoices("region", []);
renderSummary(undefined);
staleTimer = setTimeout(renderStaleStatus, STALE_MILLISECONDS);
pollStatus(renderStatus);
pollListing(volumeListing, "ListVolumes", {}, "volumes", (volumes) => {
  tenantsByVolume = new Map(volumes.map((volume) => [volume.name, volume.tenant]));
  setChoices("tenant", [...tenantsByVolume.values()]);
  volumeListing.setRows(volumes);
  failoverListing.refreshRows();
});
pollListing(failoverListing, "ListFailovers", {}, "failovers", (failovers) => {
  failoverListing.setRows(failovers);
  refreshReport(failovers);
});
pollListing(lossListing, "ListIncidents", {}, "incidents", (allIncidents) => {
  const incidents = selectIncidents(allIncidents);
  const losses = selectLosses(allIncidents, incidents);
  renderIncidents(getElement("incidents"), incidents);
  getElement("losses").hidden = losses.length === 0;
  lossListing.setRows(losses);
});
