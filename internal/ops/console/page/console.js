import {bar, chart, count, duration, html, muted, pill, rate, table, update} from './draw.js';

const shownRows = 6;
const byId = id => document.getElementById(id);
const show = (id, ...content) => update(byId(id), [...html('div', {}, ...content).childNodes]);

// The fragment holds the filters and the open transaction, so that a link to them can be shared.
const filters = ['service', 'outcome', 'key', 'slower'];
const parameters = () => new URLSearchParams(location.hash.slice(1));
const fragment = name => parameters().get(name) ?? '';
const linkTo = changes =>
  '#' + new URLSearchParams(Object.entries({...Object.fromEntries(parameters()), ...changes}).filter(([, value]) => value));
const query = () => new URLSearchParams(filters.map(name => [name, fragment(name)])).toString();

// A token may come in the fragment too, which a browser never sends anywhere. It is moved out, so that no link has it.
function readFragment() {
  if (fragment('token')) {
    sessionStorage.setItem('token', fragment('token'));
    history.replaceState(null, '', linkTo({token: ''}));
  }
  for (const name of filters) byId('filter')[name].value = fragment(name);
}

async function get(path, seconds = 30) {
  const headers = {Authorization: `Bearer ${sessionStorage.getItem('token') ?? ''}`};
  const stale = () => {
    throw new Error('Stale: `keelwright console` has stopped, or cannot be reached.');
  };
  const response = await fetch(path, {headers, signal: AbortSignal.timeout(1000 * seconds)}).catch(stale);
  const has = type => response.headers.get('Content-Type')?.startsWith(type);
  if (response.ok && has('application/json')) return response.json().catch(stale);
  const message = response.ok ? 'Stale: the proxy before the console sent a page of its own. Reload this one, and sign in again.'
    : has('text/plain') ? await response.text().catch(stale) : `The proxy before the console answered with status ${response.status}.`;
  throw Object.assign(new Error(message), {status: response.status});
}

const groupsOf = acceptors => [...Map.groupBy(acceptors, a => a.group).values()]
  .map(members => ({...members[0], members, serving: members.filter(a => a.view?.serving).length}));

// health is that of the worst group, and then of the services. An acceptor serves only while it
// reaches a majority.
function health({acceptors, services, unapplied, failures}) {
  const groups = groupsOf(acceptors);
  const {group, size, majority, serving} = groups.reduce((worst, next) => next.serving / next.size < worst.serving / worst.size ? next : worst);
  const where = groups.length > 1 ? ` in group ${group}` : '';
  const down = services.filter(s => s.state === 'down');
  const absent = down.length === 1 ? `${down[0].name} is down` : `${count(down.length)} services are down`;
  if (serving === size && down.length) return pill('warn', `Degraded: ${absent}; all ${acceptors.length} acceptors are serving`);
  if (serving === size && unapplied[0]?.age_ns > 5e9) return pill('warn', `Degraded: ${unapplied[0].service} has not applied a part`);
  const slow = services.find(s => s.state === 'slow');
  if (serving === size && failures) return pill('warn', `Degraded: ${failures[0].who} ${failures[0].what}`);
  if (serving === size && slow) return pill('warn', `Degraded: ${slow.name} is slow`);
  const troubled = services.find(s => s.trouble);
  if (serving === size && troubled) return pill('warn', `Degraded: ${troubled.name} needs attention`);
  if (serving === size) return pill('good', `Healthy: all ${acceptors.length} acceptors are serving`);
  if (serving === 0) return pill('bad', `No majority${where}: nothing can be decided`);
  return pill('warn', `Degraded: ${serving} of ${size} are serving${where}` + (serving <= majority ? ', with none to spare' : '') +
    (down.length ? `; ${absent}` : ''));
}

function showSeries(figures, picture, {history, lately}, series, format, least) {
  show(figures, ...series.map(({key, tone, name}) =>
    html('div', {class: tone}, html('dt', {}, name), html('dd', {}, history.length ? format(lately[key]) : '–'))));
  if (history.length) show(picture, chart(byId(picture), history, series, format, least));
}

function acceptorRow({acceptor, address, view, error, rate: commits, sync_p99_ns}) {
  const name = [html('b', {}, acceptor), ' ', muted(address)];
  if (!view) return [name, pill('bad', 'no answer'), muted(error)];
  const state = view.serving ? pill('good', 'serving') : pill('bad', 'not serving');
  if (!view.boot) return [name, state, view.disk];
  const disk = view.missing_lists ? `${view.disk}, ${view.missing_lists} missing lists` : view.disk;
  const peers = (view.peers ?? []).map(p => p.reachable ? pill('plain', `${p.id}: ${duration(p.rtt_ns)}`) : pill('bad', `${p.id}: unreachable`));
  return [name, state, disk, peers, duration(sync_p99_ns), rate(commits), count(view.in_flight), count(view.clients)];
}

function serviceRow({name, state, latency_ns, calls_ns, in_flight, limit}, slowest) {
  const tone = {up: 'good', slow: 'warn', down: 'bad'}[state];
  return [name, pill(tone, state), duration(latency_ns), duration(calls_ns), bar(state === 'up' ? 'main' : tone, (latency_ns + calls_ns) / slowest),
    [count(in_flight), muted(` / ${count(limit)}`)]];
}

// The last eight digits of an id only name a service.
const idLink = id => html('a', {href: linkTo({tx: id}), title: id}, `…${id.slice(-20)}`);

const doubtRow = ({id, age_ns, prepared, waiting_for}) => [
  idLink(id), duration(age_ns), waiting_for, html('span', {title: prepared?.join(', ') ?? ''}, prepared?.length ?? '–'),
];

// servicesOf gives each service the time of its calls and its vote.
function servicesOf({services, calls = [], votes = []}) {
  const timeOf = name => [...calls, ...votes].reduce((sum, t) => sum + (t.service === name ? t.took_ns : 0), 0);
  return services?.flatMap((name, i) => [i ? ', ' : '', name, timeOf(name) ? muted(` ${duration(timeOf(name))}`) : '']) ?? muted('not known');
}

// A decline is the application's own answer, and no fault.
const tones = {committed: 'good', declined: 'plain', aborted: 'bad'};
const endingOf = ({outcome, cause}) => outcome === 'aborted' && cause === 'declined' ? cause : outcome;

const recentRow = (t, laps) => [
  t.id ? idLink(t.id) : muted('not submitted'), pill(tones[endingOf(t)] ?? 'warn', t.outcome), `${duration(t.age_ns)} ago`,
  html('span', {title: (laps ?? []).map(lap => `${lap.name}: ${duration(lap.took_ns)}`).join('\n')}, duration(t.took_ns)),
  servicesOf(t), t.key ? html('a', {href: linkTo({key: t.key})}, t.key) : muted('–'),
  [t.service, t.cause, t.reason].filter(Boolean).join(': '),
];

const lapRow = ({name, took_ns, within}, whole) =>
  [html('span', {class: within ? 'within' : ''}, name), duration(took_ns), bar(within ? 'second' : 'main', Math.min(took_ns / whole, 1))];

const timeTable = ({took_ns, client, laps}) => table(['Where its time went', ['Took', 'number'], ''],
  [[html('b', {}, client ? `in all, at ${client}` : 'from its submission'), duration(took_ns), ''], ...(laps ?? []).map(lap => lapRow(lap, took_ns))]);

const runbook = (...sections) => muted(` See ${sections.map(name => `“${name}”`).join(' or ')} in docs/guides/runbook.md.`);

// adviceOn says what to do about a group's acceptors that are not serving.
function adviceOn({group, size, majority, serving, members}) {
  const silent = members.filter(a => !a.view).map(a => a.acceptor);
  if (serving === 0) {
    const first = silent.length ? `Start acceptor ${silent.join(' or ')}, or mend` : 'Mend';
    return [[`group ${group}`, [`decides nothing until ${majority} of its ${size} acceptors can talk. ${first} the network between them. Finish no part by hand.`, runbook('A lost majority')]]];
  }
  return members.filter(a => !a.view?.serving).map(({acceptor, address, view}) => [`acceptor ${acceptor}`, view
    ? [`is not serving, and its disk is “${view.disk}”. Read its log, and check that it can reach its peers.`, runbook('A lost disk')]
    : [`does not answer at ${address}. Transactions go on without it. Start it again, and restart no other until it is back.`,
      runbook('An acceptor that stays away', 'A lost disk')]]);
}

function showTrouble({acceptors, services, unapplied, cannot_connect, failures, seats}) {
  const rows = [
    ...groupsOf(acceptors).flatMap(adviceOn),
    ...(seats ?? []).filter(s => s.trouble).map(({text}) => ['Seats', [text, runbook('A lost disk')]]),
    ...(failures ?? []).map(({who, what}) => [who, [`${what}.`, runbook('A stuck participant')]]),
    ...unapplied.map(u => [u.service, [idLink(u.id), ` is ${u.outcome}, and not applied after ${duration(u.age_ns)}: ${u.error}`]]),
    ...(cannot_connect ?? []).map(({holder, reason}) => [holder, `cannot connect: ${reason}`]),
    ...services.filter(s => s.trouble).map(({name, trouble}) => [name, trouble]),
  ];
  byId('attention').hidden = rows.length === 0;
  show('trouble', table(['Who', ['What', 'prose']], rows, ''));
}

// isInUse reports whether a list is pointed at, has the keyboard's focus, or has some text selected.
const isInUse = list => list.querySelector('tr:hover td, :focus-visible') || !getSelection().isCollapsed && list.contains(getSelection().anchorNode);

// showTransactions leaves the recent ones alone while they are paused or in use, unless the filter has changed.
let shownQuery;
async function showTransactions() {
  const asked = query();
  const list = await get(`api/transactions?${asked}`).catch(error => ({error}));
  if (asked !== query()) return;
  const held = asked === shownQuery && (byId('pause').checked || isInUse(byId('recent')));
  shownQuery = list.error ? undefined : asked;
  if (list.error) {
    for (const id of ['in-doubt', 'recent']) show(id, html('p', {class: 'empty'}, list.error.message));
    for (const id of ['doubt-count', 'reach']) show(id);
    return;
  }
  const narrowed = [fragment('service') && ` for ${fragment('service')}`, fragment('key') && ' with that key'].join('');
  show('doubt-count', list.in_doubt.length ? `${count(list.in_doubt.length)}${list.more ? ' and more' : ''} undecided after 250 ms${narrowed}` : '');
  show('in-doubt', table(
    ['Transaction', ['Age', 'number'], ['Waiting for', 'prose'], ['Services locked', 'number']], list.in_doubt.map(doubtRow),
    list.more ? `None of the oldest stuck transactions is one${narrowed}, but there are more than can be listed.`
      : `No acceptor that answered has a transaction in doubt${narrowed}.`));
  if (held) return show('reach', 'held still');
  show('reach', list.reach_ns ? `the acceptors remember at least the last ${duration(list.reach_ns)} ` : '',
    list.silent ? pill('warn', `no answer from acceptor ${list.silent.join(', ')}`) : '');
  show('recent', table(
    ['Transaction', 'Outcome', ['Ended', 'number'], ['Took', 'number'], ['Services', 'prose'], ['Idempotency key', 'prose'], ['Why it did not commit', 'prose']],
    list.newest.map((t, i) => recentRow(t, list.laps[i])), 'No recent transaction matches. An older one may have been forgotten, so this does not show that none committed.'));
}

function showOverview(o) {
  show('health', health(o));
  showTrouble(o);
  showSeries('rates', 'rate-chart', o, [
    {key: 'committed', name: 'committed', tone: 'main'},
    {key: 'declined', name: 'declined', tone: 'plain'},
    {key: 'failed', name: 'failed', tone: 'bad'},
    {key: 'failed_tries', name: 'failed tries', tone: 'warn'},
  ], rate, 10);
  showSeries('waits', 'wait-chart', o, [
    {key: 'p50_ns', name: 'median', tone: 'main'},
    {key: 'p99_ns', name: '99th percentile', tone: 'second'},
  ], duration, 1e6);

  const quorums = new Set(o.acceptors.map(a => `${a.majority} of a group's ${a.size}`));
  show('quorum', `deciding takes ${[...quorums].join(', or ')}`);
  show('acceptors', table(
    ['Acceptor', 'State', 'Disk', 'Round trip to peers', ['Sync, p99', 'number'], ['Commits a second', 'number'], ['In flight', 'number'], ['Clients', 'number']],
    o.acceptors.map(acceptorRow)));

  const slowest = Math.max(1, ...o.services.map(s => s.latency_ns + s.calls_ns));
  show('service-count', o.services.length > shownRows ? `${shownRows} of ${count(o.services.length)}` : '');
  show('services', table(
    ['Service', 'State', ['Votes in', 'number'], ['Calls take', 'number'], '', ['In flight / limit', 'number']],
    o.services.slice(0, shownRows).map(s => serviceRow(s, slowest)), 'No service is known yet.'));
  const names = o.services.map(s => s.name).sort();
  if (names.length !== byId('service-names').children.length) show('service-names', ...names.map(value => html('option', {value})));
}

// votePill blames only the service that caused an abort. The others' votes are saved as aborts if they were not awaited.
function votePill({service, vote}, tx) {
  if (vote === 'aborted' && tx.service) vote = service === tx.service ? endingOf(tx) : 'not needed';
  return pill({prepared: 'good', waiting: 'warn', aborted: 'bad'}[vote] ?? 'plain', `${service} ${vote}`);
}

function viewRow({acceptor, view, error}, tx) {
  const name = html('b', {}, acceptor);
  if (!view) return [name, pill('bad', 'no answer'), muted(error)];
  const votes = (view.votes ?? []).map(v => votePill(v, tx));
  return [name, view.progress ? `coordinator, ${view.progress.phase}` : 'acceptor', view.outcome ?? '–', view.epoch,
    view.promised ?? '–', view.accepted ?? '–', votes.length ? votes : muted('none recorded')];
}

// The fragment's tx is an id, or whatever else was typed to find one.
let soughtText;
async function showTransaction() {
  const text = fragment('tx');
  const showOnly = message => {
    show('tx-id', text);
    show('tx-summary', message);
    show('tx-views');
    show('tx-time');
  };
  byId('transaction').hidden = !text;
  if (text !== soughtText) showOnly(muted('Looking…'));
  if (!(soughtText = text)) return;
  const tx = await get(`api/find?${new URLSearchParams({text})}`).catch(error => ({error}));
  if (text !== fragment('tx')) return;
  if (tx.error) return showOnly(tx.error.message);
  const [, verdict, explanation] = tx.summary.match(/^([a-z]+):? (.*)$/s);
  show('tx-id', tx.id ?? 'not submitted');
  show('tx-summary', pill(tones[endingOf(tx)] ?? 'warn', verdict), explanation,
    tx.try ? muted(` It ended ${duration(tx.try.age_ns)} ago${tx.try.key ? `, with the key ${tx.try.key}` : ''}.`) : '');
  show('tx-time', tx.try ? timeTable(tx.try) : '');
  show('tx-views', tx.acceptors ? table(
    ['Acceptor', 'Role', 'Knows', 'Epoch', 'Ballot promised', 'Ballot accepted', ['Votes', 'prose']], tx.acceptors.map(a => viewRow(a, tx))) : '');
}

// showSubject brings into view what the address names: its transaction, or else the list that it filters.
function showSubject() {
  if (fragment('tx')) byId('transaction').scrollIntoView({block: 'nearest'});
  else if (filters.some(fragment)) byId('recent').closest('section').scrollIntoView({block: 'nearest'});
}

// The lists can wait for a silent acceptor, so they do not hold up the next overview.
let listing, hasListed = false;
async function refresh() {
  const main = document.querySelector('main');
  try {
    const overview = await get('api/overview', 3);
    [main.hidden, byId('sign-in').hidden, main.className] = [false, true, '']; // first, since a hidden chart has no size
    showOverview(overview);
    listing ??= Promise.all([showTransactions(), showTransaction()]).finally(() => {
      if (!hasListed) showSubject();
      [listing, hasListed] = [undefined, true];
    });
  } catch (error) {
    show('health', pill('bad', error.message));
    main.className = 'stale';
    if (error.status === 401) [main.hidden, byId('sign-in').hidden] = [true, false];
  }
  setTimeout(refresh, 1000);
}

function onSubmit(id, act) {
  byId(id).addEventListener('submit', event => {
    event.preventDefault();
    act(event.target);
  });
}

onSubmit('find', form => {
  location.hash = linkTo({tx: form.tx.value.trim() && form.tx.value});
  form.reset();
  form.tx.blur();
});
onSubmit('sign-in', form => {
  sessionStorage.setItem('token', form.token.value.trim());
  form.reset();
});
onSubmit('filter', form => {
  location.hash = linkTo({service: form.service.value.trim(), outcome: form.outcome.value, key: form.key.value, slower: form.slower.value});
});
for (const name of ['outcome', 'slower']) byId('filter')[name].addEventListener('change', () => byId('filter').requestSubmit());
byId('clear').addEventListener('click', () => {
  location.hash = linkTo({service: '', outcome: '', key: '', slower: ''});
  readFragment();
});
byId('tx-close').addEventListener('click', () => { location.hash = linkTo({tx: ''}); });
addEventListener('hashchange', async () => {
  readFragment();
  const opened = fragment('tx') !== soughtText;
  await Promise.all([showTransaction(), showTransactions()]);
  if (opened || !fragment('tx')) showSubject();
});
readFragment();
refresh();
