// Elements, tables and charts. Text only ever becomes text nodes: an abort's reason is a service's words.

function make(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children.flat());
  return element;
}
export const html = (tag, attributes, ...children) => make(document.createElement(tag), attributes, children);
const svg = (tag, attributes, ...children) => make(document.createElementNS('http://www.w3.org/2000/svg', tag), attributes, children);

export const pill = (tone, text) => html('span', {class: `pill ${tone}`}, text);
export const muted = text => html('span', {class: 'muted'}, text);
export const count = n => Math.round(n).toLocaleString('en');
export const rate = n => n < 10 ? String(Number(n.toFixed(1))) : count(n);

// update gives an element new children, and keeps each node that is still wanted. So a selection, the keyboard's focus
// and a click in progress outlast a redraw. A row that has a link is the same row wherever it has moved to.
export function update(parent, children) {
  const keyOf = node => node.nodeName + (node.nodeName === 'TR' ? node.querySelector('a[title]')?.title ?? '' : '');
  const spare = Map.groupBy(parent.childNodes, keyOf);
  const wanted = children.map(child => {
    const old = spare.get(keyOf(child))?.shift();
    if (!old) return child;
    if (old.nodeType === Node.TEXT_NODE) {
      if (old.data !== child.data) old.data = child.data;
    } else if (!old.isEqualNode(child)) {
      for (const name of old.getAttributeNames()) if (!child.hasAttribute(name)) old.removeAttribute(name);
      for (const {name, value} of child.attributes) {
        if (name === 'style') old.style.cssText = value; // the page's policy refuses that as an attribute
        else old.setAttribute(name, value);
      }
      update(old, [...child.childNodes]);
    }
    return old;
  });
  for (const node of [...spare.values()].flat()) node.remove();
  wanted.forEach((node, i) => parent.childNodes[i] === node || parent.insertBefore(node, parent.childNodes[i] ?? null));
}

export function duration(ns) {
  if (!ns) return '–';
  const [value, unit] = ns >= 7200e9 ? [ns / 3600e9, 'h'] : ns >= 120e9 ? [ns / 60e9, 'min'] : ns >= 1e9 ? [ns / 1e9, 's'] : [ns / 1e6, 'ms'];
  return `${Number(value.toFixed(value < 10 ? 1 : 0))} ${unit}`;
}

export function bar(tone, share) {
  const element = html('span', {class: `bar ${tone}`});
  element.style.setProperty('--share', `${100 * share}%`);
  return element;
}

// A column is a title, or a title and a class. A short row's last cell takes the remaining columns.
export function table(columns, rows, whenEmpty) {
  if (rows.length === 0) return html('p', {class: 'empty'}, whenEmpty);
  columns = columns.map(column => [column].flat());
  const cell = (content, i, row) => i === row.length - 1 && row.length < columns.length
    ? html('td', {class: 'prose', colspan: columns.length - i}, content)
    : html('td', {class: columns[i][1] ?? ''}, content);
  return html('table', {},
    html('tr', {}, columns.map(([title, style]) => html('th', {class: style ?? ''}, title))),
    rows.map(row => html('tr', {}, row.map(cell))));
}

// chart draws each series, which is a key of the points and a tone, over the last half to two minutes.
export function chart({clientWidth: width, clientHeight: height}, points, series, format, least) {
  const left = 48, bottom = height - 20;
  const age = p => (Date.parse(points.at(-1).at) - Date.parse(p.at)) / 1000;
  const seconds = Math.min(120, Math.max(30, 30 * Math.round(age(points[0]) / 30)));
  points = points.filter(p => age(p) <= seconds + 0.1);
  const highest = Math.max(least, ...series.flatMap(({key}) => points.map(p => p[key])));
  const unit = 10 ** Math.floor(Math.log10(highest));
  const top = unit * [1, 2, 3, 4, 6, 8, 10].find(n => n * unit >= highest);
  const x = p => width - (width - left) * age(p) / seconds;
  const y = value => bottom - (bottom - 6) * value / top;
  const line = key => points.map(p => `${x(p)},${y(p[key])}`).join(' ');
  return svg('svg', {width, height, 'aria-hidden': true},
    [0, top / 2, top].flatMap(value => [
      svg('line', {x1: left, x2: width, y1: y(value), y2: y(value)}),
      svg('text', {x: left - 8, y: y(value) + 4, 'text-anchor': 'end'}, value ? format(value) : '0'),
    ]),
    svg('text', {x: left, y: height - 3}, `${seconds} s ago`),
    svg('text', {x: width, y: height - 3, 'text-anchor': 'end'}, 'now'),
    svg('polygon', {class: series[0].tone, points: `${x(points[0])},${bottom} ${line(series[0].key)} ${width},${bottom}`}),
    series.filter(({key}) => points.some(p => p[key])).toReversed().map(({key, tone}) => svg('polyline', {class: tone, points: line(key)})));
}
