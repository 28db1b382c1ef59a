// A line chart of the recent overviews.

import { createElement } from "./elements.js";
import { formatTime } from "./format.js";

/** @import { Overview } from "./types.js" */
/** @typedef {{ time: number, followsGap: boolean, overview: Pick<Overview, "total" | "delivery_latency" | "acknowledgment_latency"> }} Sample */
/** @typedef {{ label: string, getValue: (overview: Sample["overview"]) => number | undefined }} Series */

export const chartDurationMs = 120_000;

const minChartDurationMs = 20_000;
const svgNamespace = "http://www.w3.org/2000/svg";

/**
 * Returns a round number that is at least maximum, and whose half is round too.
 * @type {(maximum: number) => number}
 */
function findAxisLimit(maximum) {
  const magnitude = 10 ** Math.floor(Math.log10(maximum));
  return magnitude * ([1, 2, 4, 6, 8].find((factor) => factor * magnitude >= maximum) ?? 10);
}

/** @type {(className: string, commands: string) => SVGElement} */
function createPath(className, commands) {
  const path = document.createElementNS(svgNamespace, "path");
  path.setAttribute("class", className);
  path.setAttribute("d", commands);
  return path;
}

/**
 * A line breaks where a sample or a value is missing.
 * @param {Sample[]} history oldest first
 * @param {Series[]} seriesList
 * @param {{ formatValue: (value: number) => string, minLimit: number }} axis
 * @returns {HTMLElement[]}
 */
export function createChart(history, seriesList, { formatValue, minLimit }) {
  const limit = findAxisLimit(Math.max(minLimit, ...seriesList.flatMap((series) => history.map((sample) => series.getValue(sample.overview) ?? 0))));
  const endTime = history.at(-1)?.time ?? 0;
  const durationMs = Math.max(endTime - (history[0]?.time ?? 0), minChartDurationMs);
  const svg = document.createElementNS(svgNamespace, "svg");
  svg.setAttribute("viewBox", "0 0 100 100");
  svg.setAttribute("preserveAspectRatio", "none");
  svg.append(createPath("grid", "M0 0H100M0 50H100M0 100H100M0 0V100"), ...seriesList.map((series, seriesIndex) => {
    const values = history.map((sample) => series.getValue(sample.overview));
    return createPath(`series-${seriesIndex}`, history.map((sample, index) => {
      const value = values[index];
      if (value === undefined) return "";
      const point = `${(100 - 100 * (endTime - sample.time) / durationMs).toFixed(2)} ${(100 - 100 * value / limit).toFixed(2)}`;
      // The segment of length 0 draws a sample that has no neighbor.
      return sample.followsGap || values[index - 1] === undefined ? `M${point}h0` : `L${point}`;
    }).join(""));
  }));
  /** @type {(className: string, labels: string[]) => HTMLElement} */
  const createAxis = (className, labels) => createElement("div", className, ...labels.map((label) => createElement("span", "", label)));
  return [
    createElement("figcaption", "", ...seriesList.map((series, index) => createElement("span", `series-${index}`, series.label))),
    createElement("div", "chart note",
      createAxis("y-axis", [limit, limit / 2, 0].map(formatValue)),
      svg,
      createAxis("x-axis", [endTime - durationMs, endTime - durationMs / 2, endTime].map(formatTime))),
  ];
}
