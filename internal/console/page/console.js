import {bar, chart, count, duration, html, muted, pill, table} from './draw.js';

const shownRows = 6;
const byId = id => document.getElementById(id);
const show = (id, ...content) => byId(id).replaceChildren(...content);

// The fragment holds the token and the open transaction. A browser never sends it anywhere.
const fragment = name => new URLSearchParams(location.hash.slice(1)).get(name) ?? '';
const linkTo = tx => '#' + new URLSearchParams({token: fragment('token'), ...tx && {tx}});

async function get(path) {
  const response = await fetch(path, {headers: {Authorization: `Bearer ${fragment('token')}`}}).catch(() => {
    throw new Error('`keelwright console` has stopped.');
  });
  if (!response.ok) throw new Error(await response.text());
  return response.json();
}

// health is that of the worst group, and then of the services. An acceptor serves only while it
// reaches a majority.
function health({acceptors, majority, services}) {
  const groups = Map.groupBy(acceptors, a => a.group);
  const [group, serving] = [...groups].map(([id, members]) => [id, members.filter(a => a.view?.serving).length])
    .reduce((worst, next) => next[1] < worst[1] ? next : worst);
  const size = 2 * majority - 1, where = groups.size > 1 ? ` in group ${group}` : '';
  const down = services.filter(s => s.state === 'down');
  const absent = down.length === 1 ? `${down[0].name} is down` : `${count(down.length)} services are down`;
  if (serving === size && down.length) return pill('warn', `Degraded: ${absent}; all ${acceptors.length} acceptors are serving`);
  if (serving === size) return pill('good', `Healthy: all ${acceptors.length} acceptors are serving`);
  if (serving === 0) return pill('bad', `No majority${where}: nothing can be decided`);
  return pill('warn', `Degraded: ${serving} of ${size} are serving${where}` + (serving <= majority ? ', with none to spare' : '') +
    (down.length ? `; ${absent}` : ''));
}

function showSeries(figures, picture, history, series, format, least) {
  show(figures, ...series.map(({key, tone, name}) =>
    html('div', {class: tone}, html('dt', {}, name), html('dd', {}, history.length ? format(history.at(-1)[key]) : '–'))));
  if (history.length) show(picture, chart(byId(picture), history, series, format, least));
}

function acceptorRow({acceptor, address, view, error, rate, sync_p99_ns}) {
  const name = [html('b', {}, acceptor), ' ', muted(address)];
  if (!view) return [name, pill('bad', 'no answer'), muted(error)];
  const state = view.serving ? pill('good', 'serving') : pill('bad', 'not serving');
  if (!view.boot) return [name, state, view.disk];
  const disk = view.missing_lists ? `${view.disk}, ${view.missing_lists} missing lists` : view.disk;
  const peers = (view.peers ?? []).map(p => p.reachable ? pill('plain', `${p.id}: ${duration(p.rtt_ns)}`) : pill('bad', `${p.id}: unreachable`));
  return [name, state, disk, peers, duration(sync_p99_ns), count(rate), count(view.in_flight), count(view.clients)];
}

function serviceRow({name, state, latency_ns, in_flight, limit}, slowest) {
  const tone = {up: 'good', slow: 'warn', down: 'bad'}[state];
  return [name, pill(tone, state), duration(latency_ns), bar(state === 'up' ? 'main' : tone, latency_ns / slowest),
    [count(in_flight), muted(` / ${count(limit)}`)]];
}

const doubtRow = ({id, age_ns, prepared, waiting_for}) => [
  html('a', {href: linkTo(id), title: id}, `…${id.slice(-12)}`), duration(age_ns), waiting_for,
  html('span', {title: prepared?.join(', ') ?? ''}, prepared?.length ?? '–'),
];

function showOverview(o) {
  show('health', health(o));
  showSeries('rates', 'rate-chart', o.history, [
    {key: 'committed', name: 'committed', tone: 'main'},
    {key: 'aborted', name: 'aborted', tone: 'warn'},
    {key: 'refused', name: 'refused', tone: 'bad'},
  ], count, 10);
  showSeries('waits', 'wait-chart', o.history, [
    {key: 'p50_ns', name: 'median', tone: 'main'},
    {key: 'p99_ns', name: '99th percentile', tone: 'second'},
  ], duration, 1e6);

  show('quorum', `deciding takes ${o.majority} of a group's ${2 * o.majority - 1}`);
  show('acceptors', table(
    ['Acceptor', 'State', 'Disk', 'Round trip to peers', ['Sync, p99', 'number'], ['Commits a second', 'number'], ['In flight', 'number'], ['Clients', 'number']],
    o.acceptors.map(acceptorRow)));

  const slowest = Math.max(1, ...o.services.map(s => s.latency_ns));
  show('service-count', o.services.length > shownRows ? `${shownRows} of ${count(o.services.length)}` : '');
  show('services', table(
    ['Service', 'State', ['Votes in', 'number'], '', ['In flight / limit', 'number']],
    o.services.slice(0, shownRows).map(s => serviceRow(s, slowest)), 'No service is known yet.'));

  show('doubt-count', o.in_doubt.length ? `${count(o.in_doubt.length)}${o.more ? ' and more' : ''} undecided after 250 ms` : '');
  show('in-doubt', table(
    ['Transaction', ['Age', 'number'], ['Waiting for', 'prose'], ['Services locked', 'number']],
    o.in_doubt.slice(0, shownRows).map(doubtRow), 'No acceptor that answered has a transaction in doubt.'));
}

function viewRow({acceptor, view, error}) {
  const name = html('b', {}, acceptor);
  if (!view) return [name, pill('bad', 'no answer'), muted(error)];
  const votes = (view.votes ?? []).map(v => pill({prepared: 'good', waiting: 'warn', aborted: 'bad'}[v.vote], `${v.service} ${v.vote}`));
  return [name, view.progress ? `coordinator, ${view.progress.phase}` : 'acceptor', view.outcome ?? '–', view.epoch,
    view.promised ?? '–', view.accepted ?? '–', votes.length ? votes : muted('none recorded')];
}

async function showTransaction() {
  const id = fragment('tx');
  byId('transaction').hidden = !id;
  if (!id) return;
  const tx = await get(`api/tx/${encodeURIComponent(id)}`).catch(error => ({error}));
  if (id !== fragment('tx')) return;
  show('tx-id', id);
  if (tx.error) {
    show('tx-summary', tx.error.message);
    show('tx-views');
    return;
  }
  const [, verdict, explanation] = tx.summary.match(/^([a-z]+):? (.*)$/s);
  show('tx-summary', pill({committed: 'good', aborted: 'bad'}[tx.outcome] ?? 'warn', verdict), explanation);
  show('tx-views', table(
    ['Acceptor', 'Role', 'Knows', 'Epoch', 'Ballot promised', 'Ballot accepted', ['Votes', 'prose']], tx.acceptors.map(viewRow)));
}

async function refresh() {
  const main = document.querySelector('main');
  try {
    await Promise.all([get('api/overview').then(showOverview), showTransaction()]);
    main.className = '';
  } catch (error) {
    show('health', pill('bad', error.message));
    main.className = 'stale';
  }
  setTimeout(refresh, 1000);
}

byId('find').addEventListener('submit', event => {
  event.preventDefault();
  location.hash = linkTo(event.target.tx.value.trim());
  event.target.reset();
  event.target.tx.blur();
});
byId('tx-close').addEventListener('click', () => { location.hash = linkTo(''); });
addEventListener('hashchange', async () => {
  await showTransaction();
  byId('transaction').scrollIntoView({block: 'nearest'});
});
refresh();
