// Polls the administration API and renders the page.
import {
  UNKNOWN, callAdmin, createBadge, createElement, createNotice, createProgress, createTable, createText,
  formatBytes, formatCount, formatSeconds, formatTime, getLagSeverity, updateChildren,
} from "./common.js";
import { addLagSample } from "./lag_plot.js";
import { Listing } from "./listing.js";
import { describeLoss, openReport, refreshReport } from "./report.js";

const STATUS_INTERVAL_MILLISECONDS = 1000;
const LISTING_INTERVAL_MILLISECONDS = 5000;
const MAX_WARNING_COUNT = 8;

const getElement = (id) => document.getElementById(id);
const compareNames = new Intl.Collator("en", { numeric: true }).compare;
const joinFields = (...fields) => fields.filter(Boolean).join(" ");

const isUnprotected = (volume) => volume.protection !== "protected";
const getUrgency = (volume) => 8 * !volume.isServing + 4 * (volume.protection === "exposed") + 2 * isUnprotected(volume) + Number(volume.isThrottled ?? false);

function describeVolumeActivity(volume) {
  if (volume.blockedReason) return createText("bad", volume.blockedReason);
  if (volume.backfill) {
    const { transferredBytes, estimatedTotalBytes, estimatedRemainingSeconds } = volume.backfill;
    return [createProgress(transferredBytes, estimatedTotalBytes), `${formatSeconds(estimatedRemainingSeconds)} left`];
  }
  if (volume.targetRegion) return `moving to ${volume.targetRegion}`;
  return volume.region === volume.homeRegion ? "" : createText("muted", `home is ${volume.homeRegion}`);
}

const volumeListing = new Listing(getElement("volumes"), {
  title: "Volumes", placeholder: "Name, tenant, group or node", pageSize: 15,
  subsets: {
    All: () => true,
    Unprotected: isUnprotected,
    Throttled: (volume) => volume.isThrottled,
    "Not serving": (volume) => !volume.isServing,
    Resynchronizing: (volume) => volume.backfill,
    "Away from home": (volume) => volume.region !== volume.homeRegion,
  },
  getSearchText: (volume) => joinFields(volume.name, volume.tenant, volume.group, volume.region, volume.node, volume.standbyNode),
  compareRows: (a, b) => getUrgency(b) - getUrgency(a) || compareNames(a.name, b.name),
  columns: [
    { title: "Name", className: "wrap", render: (volume) => volume.name },
    { title: "Tenant", render: (volume) => volume.tenant },
    {
      title: "State",
      render: (volume) => [createBadge(volume.protection), volume.isThrottled ? createBadge("throttled") : "", volume.isServing ? "" : createBadge("not serving")],
    },
    { title: "Lag", className: "number", render: (volume) => createText(getLagSeverity(volume.lagSeconds), formatSeconds(volume.lagSeconds)) },
    { title: "Owner", render: (volume) => volume.node },
    { title: "Standby", render: (volume) => volume.standbyNode },
    { title: "Mode", render: (volume) => volume.mode },
    { title: "Size", className: "number", render: (volume) => formatBytes(volume.sizeBytes) },
    { title: "Epoch", className: "number", render: (volume) => volume.epoch },
    { title: "Activity", className: "wrap", render: describeVolumeActivity },
  ],
});

const getDetectionSecond = (failover) => Math.floor(Date.parse(failover.detectedTime) / 1000) || 0;

const failoverListing = new Listing(getElement("failovers"), {
  title: "Failovers", placeholder: "Volume, region or node", pageSize: 10,
  subsets: {
    All: () => true,
    Open: (failover) => failover.state === "open",
    "With lost writes": (failover) => Number(failover.lostWriteCount ?? failover.minLostWriteCount) > 0 || failover.itemizationNote,
    Forced: (failover) => failover.voidGuarantees,
  },
  getSearchText: (failover) => joinFields(failover.volume, failover.oldRegion, failover.newRegion, failover.oldNode, failover.newNode),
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

function describeNodeSpace(node) {
  if (!["up", "draining"].includes(node.state) || !node.capacityBytes) return createText("muted", UNKNOWN);
  return [createProgress(node.liveBytes, node.capacityBytes), `${formatBytes(node.liveBytes)} of ${formatBytes(node.capacityBytes)}`];
}

const nodeListing = new Listing(getElement("nodes"), {
  title: "Nodes", placeholder: "Name or region", pageSize: 12,
  subsets: { All: () => true, "Not up": (node) => node.state !== "up" },
  getSearchText: (node) => joinFields(node.name, node.region),
  compareRows: (a, b) => (a.state === "up") - (b.state === "up") || compareNames(a.name, b.name),
  columns: [
    { title: "Name", render: (node) => node.name },
    { title: "Region", render: (node) => node.region },
    { title: "State", render: (node) => createBadge(node.state) },
    { title: "Space", render: describeNodeSpace },
    ...["Owner", "Standby", "Witness", "Mirror"].map((title) => ({ title, className: "number", render: (node) => formatCount(node[`${title.toLowerCase()}Count`]) })),
  ],
});

// The API reports 0 if no volume's lag is known.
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
  updateChildren(getElement("summary"),
    createCountTile("Volumes", status?.volumeCount, "", `${formatCount(protectedCount)} protected`),
    createCountTile("Unprotected", (status?.volumeCount ?? 0) - protectedCount, otherCounts.exposed ? "bad" : "warning", otherStates.join(", ") || "volumes"),
    createTile("Worst lag", status?.volumeCount ? formatSeconds(worstLag) : "–", getLagSeverity(worstLag),
      otherCounts.unknown ? `unknown for ${formatCount(otherCounts.unknown)} of ${formatCount(status.volumeCount)}` : "over all volumes"),
    createCountTile("Throttled", status?.throttledVolumeCount, "warning", "volumes"),
    createCountTile("Lag breaches", status?.lagBreachCount, "bad", "above 5 s"),
    createCountTile("Open reports", status?.openFailoverCount, "warning", "loss not yet itemized"));
}

function renderTopology({ regions = [], links = [], nodes = [] }) {
  updateChildren(getElement("regions"), ...regions.map((region) => {
    const regionNodes = nodes.filter((node) => node.region === region.name);
    const upCount = regionNodes.filter((node) => ["up", "draining"].includes(node.state)).length;
    const facts = [`${upCount} of ${regionNodes.length} nodes up`, `${formatCount(region.ownedVolumeCount)} volumes`];
    if (region.awayVolumeCount) facts.push(`${formatCount(region.awayVolumeCount)} away`);
    return createElement("div", { className: "region" }, createElement("strong", {}, region.name), createBadge(region.state), createText("muted", facts.join(" · ")));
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

function renderResynchronization({ regions = [], backfill }) {
  const facts = regions.filter((region) => region.state === "resyncing")
    .map((region) => `${region.name} becomes active after ${formatCount(region.pendingReplicaCount)} more replicas are complete and verified`);
  if (backfill) {
    facts.unshift(`${formatBytes(backfill.transferredBytes)} of about ${formatBytes(backfill.estimatedTotalBytes)}`, `time left: ${formatSeconds(backfill.estimatedRemainingSeconds)}`);
  }
  const section = getElement("resynchronization");
  section.hidden = facts.length === 0;
  updateChildren(section, createElement("h2", {}, "Resynchronization"),
    ...(backfill ? [createProgress(backfill.transferredBytes, backfill.estimatedTotalBytes)] : []), createText("muted", facts.join(" · ")));
}

function renderStatus(status, error) {
  renderSummary(status);
  addLagSample(getElement("lag-plot"), getWorstLag(status));
  for (const id of ["topology", "resynchronization"]) getElement(id).classList.toggle("outdated", !status);
  if (!status) {
    updateChildren(getElement("notices"), createNotice("bad", `The cluster's state is unknown, and dimmed values are outdated: ${error.message}`));
    nodeListing.setError(error);
    return;
  }
  const { warnings = [] } = status;
  const notices = warnings.slice(0, MAX_WARNING_COUNT);
  if (warnings.length > MAX_WARNING_COUNT) notices.push(`${warnings.length - MAX_WARNING_COUNT} more warnings; run "epochvol status" for all`);
  updateChildren(getElement("notices"), ...notices.map((text) => createNotice("warning", text)));
  getElement("connection").textContent = `Active controller: ${status.activeController} · updated ${new Date().toISOString().slice(11, 19)} UTC`;
  renderTopology(status);
  renderResynchronization(status);
  nodeListing.setRows(status.nodes ?? []);
}

// Has one call in flight at a time. A hidden page does not fetch the large listings.
async function pollMethod(method, intervalMilliseconds, onResponse, onError) {
  for (;;) {
    if (document.hidden && method !== "GetStatus") {
      await new Promise((resolve) => document.addEventListener("visibilitychange", resolve, { once: true }));
    }
    await callAdmin(method).then(onResponse).catch(onError);
    await new Promise((resolve) => setTimeout(resolve, intervalMilliseconds));
  }
}

renderSummary(undefined);
pollMethod("GetStatus", STATUS_INTERVAL_MILLISECONDS, (status) => renderStatus(status), (error) => renderStatus(undefined, error));
pollMethod("ListVolumes", LISTING_INTERVAL_MILLISECONDS, ({ volumes = [] }) => volumeListing.setRows(volumes), (error) => volumeListing.setError(error));
pollMethod("ListFailovers", LISTING_INTERVAL_MILLISECONDS, ({ failovers = [] }) => {
  failoverListing.setRows(failovers);
  refreshReport(failovers);
}, (error) => failoverListing.setError(error));
