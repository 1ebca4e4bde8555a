// The current incidents, and the progress of failback.
import {
  UNKNOWN, createBadge, createElement, createFacts, createProgress, createText, formatBytes,
  formatCount, formatSeconds, formatTime, updateChildren,
} from "./common.js";

const LOSS_DISPLAY_MILLISECONDS = 24 * 3600 * 1000;

export const isLostOrUnknown = (loss) => loss.lostWriteCount !== "0";

// Returns, newest first, the incidents that go on or else the one that ended last, and each with
// lost writes or an unknown loss that ended within a day of the latest start or end.
export function selectIncidents(incidents) {
  const getChangeTime = (incident) => Date.parse(incident.endTime ?? incident.startTime);
  const isOngoing = (incident) => !incident.endTime || incident.waitingVolumeCount > 0;
  const latest = incidents.toSorted((a, b) => getChangeTime(a) - getChangeTime(b)).at(-1);
  const hasRecentLoss = (incident) =>
    incident.losses?.some(isLostOrUnknown) && getChangeTime(latest) - getChangeTime(incident) < LOSS_DISPLAY_MILLISECONDS;
  const fallback = incidents.some(isOngoing) ? undefined : latest;
  return incidents.filter((incident) => isOngoing(incident) || hasRecentLoss(incident) || incident === fallback).toReversed();
}

// Returns the tenants' losses in shownIncidents, and those of any incident that are not known to be 0.
export function selectLosses(incidents, shownIncidents) {
  return incidents.flatMap((incident) => (incident.losses ?? [])
    .filter((loss) => isLostOrUnknown(loss) || shownIncidents.includes(incident))
    .map((loss) => ({ ...loss, incident })));
}

export function describeLosses(losses) {
  const sumValues = (getValue) => losses.reduce((sum, loss) => sum + BigInt(getValue(loss) ?? 0), 0n);
  const count = sumValues((loss) => loss.lostWriteCount ?? loss.minLostWriteCount);
  if (losses.some((loss) => loss.lostWriteCount === undefined)) {
    return count ? `at least ${formatCount(count)}` : `${UNKNOWN} so far`;
  }
  return count ? `${formatCount(count)} (${formatBytes(sumValues((loss) => loss.lostBytes))})` : "none";
}

function createIncident(incident) {
  const { movedVolumeCount = 0, resumedVolumeCount = 0, waitingVolumeCount = 0, losses } = incident;
  const volumeCount = movedVolumeCount + resumedVolumeCount + waitingVolumeCount;
  const writableVolumeCount = (incident.writableVolumeCount ?? 0) + resumedVolumeCount;
  const facts = [["Began", formatTime(incident.startTime)]];
  if (incident.endTime) facts.push(["Ended", formatTime(incident.endTime)]);
  facts.push(["Volumes", volumeCount === 0 ? "none moved" : [
    createProgress(writableVolumeCount, volumeCount),
    `${formatCount(writableVolumeCount)} of ${formatCount(volumeCount)} writable again`,
    waitingVolumeCount ? createText("bad", `, ${formatCount(waitingVolumeCount)} without a new owner`) : "",
  ]]);
  if (writableVolumeCount) {
    const describeRank = (rank) => `${rank} ${formatSeconds(incident[`${rank}WritableSeconds`])}`;
    facts.push(["Writable after", ["first", "median", "last"].map(describeRank).join(" · ")]);
  }
  const waitingNote = waitingVolumeCount ? `${UNKNOWN} for the volumes without a new owner` : "";
  if (losses || waitingNote) facts.push(["Lost writes", [losses && describeLosses(losses), waitingNote].filter(Boolean).join("; ")]);
  const subject = incident.failureDomain ? `${incident.failureDomain} (${incident.nodes.length} nodes)` : incident.node ?? incident.region;
  const title = `Incident ${incident.id}: ${incident.reason.replaceAll("_", " ")}, ${subject} `;
  return createElement("section", { className: incident.endTime ? "" : "ongoing" },
    createElement("h2", {}, title, createBadge(incident.endTime ? "ended" : "ongoing")), createFacts(facts));
}

export function renderIncidents(container, incidents) {
  updateChildren(container, ...incidents.map(createIncident));
}

function describeFailbackStep({ name, state, returningVolumeCount }) {
  if (state !== "active") return `failback is possible once ${name} is active`;
  if (returningVolumeCount) return `${formatCount(returningVolumeCount)} moving`;
  return `none is moving; start with "epochvol region failback ${name}"`;
}

export function renderFailback(section, { regions = [] }) {
  const rows = regions.filter((region) => region.awayVolumeCount && region.homeVolumeCount).map((region) => {
    const { unservedHomeVolumeCount: unservedCount = 0 } = region;
    const presentCount = region.homeVolumeCount - region.awayVolumeCount - unservedCount;
    const counts = `${formatCount(presentCount)} of ${formatCount(region.homeVolumeCount)}`;
    return createElement("div", {}, createProgress(presentCount, region.homeVolumeCount),
      `${counts} volumes are at home in ${region.name}`,
      unservedCount ? createText("bad", ` · ${formatCount(unservedCount)} more are there and do not serve`) : "",
      ` · ${describeFailbackStep(region)}`);
  });
  section.hidden = rows.length === 0;
  updateChildren(section, createElement("h2", {}, "Failback"), ...rows);
}
