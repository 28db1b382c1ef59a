// A line chart of the recent overviews.

import { createElement } from "./elements.js";

/** @import { Overview } from "./overview.js" */
/** @typedef {{ label: string, getValue: (overview: Overview) => number }} Series */

/** The number of overviews that a chart shows, about two minutes. */
export const historyLength = 120;

const svgNamespace = "http://www.w3.org/2000/svg";

/**
 * @param {HTMLElement} figure
 * @param {Overview[]} history oldest first
 * @param {Series[]} seriesList
 * @param {(value: number) => string} formatValue
 * @returns {void}
 */
export function renderChart(figure, history, seriesList, formatValue) {
  const maximum = Math.max(...seriesList.flatMap((series) => history.map(series.getValue)));
  const svg = document.createElementNS(svgNamespace, "svg");
  // A short history fills the width, and the margin keeps the line's stroke inside the box.
  svg.setAttribute("viewBox", `0 -0.05 ${Math.max(history.length - 1, 1)} 1.1`);
  svg.setAttribute("preserveAspectRatio", "none");
  const caption = createElement("figcaption", "");
  seriesList.forEach((series, seriesIndex) => {
    const points = history.map((overview, index) => `${index},${1 - series.getValue(overview) / (maximum || 1)}`);
    const line = document.createElementNS(svgNamespace, "polyline");
    line.setAttribute("points", points.join(" "));
    line.classList.add(`series-${seriesIndex}`);
    svg.append(line);
    caption.append(createElement("span", `series-${seriesIndex}`, series.label));
  });
  caption.append(createElement("span", "note", `peak ${formatValue(maximum)}`));
  figure.replaceChildren(caption, svg);
}
