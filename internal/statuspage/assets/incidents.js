// The current incidents, and the progress of failback.
import {
  UNKNOWN, createBadge, createElement, createFacts, createProgress, createText, formatBytes,
  formatCount, formatSeconds, formatTime, updateChildren,
} from "./common.js";

// Returns the incidents that have not ended, newest first, or else the one that ended last.
export function selectIncidents(incidents) {
  const ongoing = incidents.filter((incident) => !incident.endTime);
  if (ongoing.length) return ongoing.toReversed();
  return incidents.toSorted((a, b) => Date.parse(a.endTime) - Date.parse(b.endTime)).slice(-1);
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
  if (losses) facts.push(["Lost writes", describeLosses(losses)]);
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
    const presentCount = region.homeVolumeCount - region.awayVolumeCount;
    const counts = `${formatCount(presentCount)} of ${formatCount(region.homeVolumeCount)}`;
    return createElement("div", {}, createProgress(presentCount, region.homeVolumeCount),
      `${counts} volumes are at home in ${region.name} · ${describeFailbackStep(region)}`);
  });
  section.hidden = rows.length === 0;
  updateChildren(section, createElement("h2", {}, "Failback"), ...rows);
}
