// Plots the worst lag of the last five minutes. An unknown lag is a gap in the line.
import { LOSS_WINDOW_SECONDS } from "./common.js";

const WINDOW_MILLISECONDS = 300_000;
// Browsers slow the timers of a hidden page. The line does not bridge such an interval.
const MAX_SAMPLE_GAP_MILLISECONDS = 5000;
const [LEFT, RIGHT, TOP, BOTTOM] = [48, 704, 10, 224];

let samples = [];

function createShape(tag, attributes, text = "") {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) shape.setAttribute(name, value);
  shape.textContent = text;
  return shape;
}

function splitAtGaps() {
  const runs = [];
  samples.forEach((sample, index) => {
    const previous = samples[index - 1];
    if (sample.seconds === undefined) return;
    if (previous?.seconds === undefined || sample.time - previous.time > MAX_SAMPLE_GAP_MILLISECONDS) runs.push([]);
    runs.at(-1).push(sample);
  });
  return runs;
}

export function addLagSample(plot, seconds) {
  const now = performance.now();
  samples = [...samples.filter((sample) => now - sample.time < WINDOW_MILLISECONDS), { time: now, seconds }];
  const stepSeconds = Math.ceil(Math.max(LOSS_WINDOW_SECONDS, ...samples.map((sample) => sample.seconds ?? 0)) / 5.8);
  // The time axis widens as samples accumulate.
  const tickSeconds = [10, 30].find((candidate) => now - samples[0].time <= 5000 * candidate) ?? 60;
  const getX = (time) => RIGHT - ((RIGHT - LEFT) * (now - time)) / (5000 * tickSeconds);
  const getY = (value) => BOTTOM - ((BOTTOM - TOP) * value) / (6 * stepSeconds);
  const createLevel = (value, className) => createShape("line", { class: className, x1: LEFT, x2: RIGHT, y1: getY(value), y2: getY(value) });
  const shapes = [];
  for (let value = 0; value <= 6 * stepSeconds; value += stepSeconds) {
    shapes.push(createLevel(value, "grid-line"), createShape("text", { x: LEFT - 8, y: getY(value) + 4, "text-anchor": "end" }, `${value} s`));
  }
  for (let age = 0; age <= 5 * tickSeconds; age += tickSeconds) {
    shapes.push(createShape("text", { x: getX(now - age * 1000), y: BOTTOM + 20, "text-anchor": "middle" }, age ? `−${age} s` : "now"));
  }
  for (const run of splitAtGaps()) {
    // The repeated first point makes a single sample visible.
    const points = [run[0], ...run].map((sample) => `${getX(sample.time)},${getY(sample.seconds)}`).join(" ");
    shapes.push(
      createShape("polygon", { class: "lag-area", points: `${getX(run[0].time)},${BOTTOM} ${points} ${getX(run.at(-1).time)},${BOTTOM}` }),
      createShape("polyline", { class: "lag-line", points }));
  }
  if (seconds !== undefined) shapes.push(createShape("circle", { class: "lag-point", cx: RIGHT, cy: getY(seconds), r: 3.5 }));
  shapes.push(
    createLevel(LOSS_WINDOW_SECONDS, "limit-line"),
    createShape("text", { class: "limit-label", x: LEFT + 6, y: getY(LOSS_WINDOW_SECONDS) - 6 }, `${LOSS_WINDOW_SECONDS} s loss window`));
  plot.replaceChildren(...shapes);
}
