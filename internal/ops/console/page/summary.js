import {$, el, fill} from './dom.js';
import {brief, bytes, clock, count, plural, span} from './format.js';
import {diskShare, failedDisks, fullDisk} from './servers.js';

// toleratedSkew is the span of clocks within which no handover is held up.
const toleratedSkew = 2500;

// slowWait is the p99, in nanoseconds, from which the cluster is not called healthy.
const slowWait = 1e9;
// manyFailures is the share of requests from which failures are an outage.
const manyFailures = 0.01;

// verdict names the worst thing that is known. The recent samples say what clients get, whatever the cause.
function verdict({servers, routes, stopped, groups, storage, members, gateways = [], frozen, mass_outage: massOutage, lost_files: lost}, recent) {
  const counted = has => servers.filter(has).length, sum = key => recent.reduce((total, s) => total + s[key], 0);
  const down = counted(s => s.health === 'down'), unknown = counted(s => s.health === 'unknown');
  const failing = sum('failed_rate') / sum('rate'), wait = Math.max(0, ...recent.map(s => s.p99_ns));
  if (unknown && unknown === servers.length) return ['warn', 'No server has been heard from yet: the controller is new'];
  if (!counted(s => s.health === 'up')) return ['bad', unknown ? 'No server has been heard from' : 'No server is up'];
  if (frozen) return ['bad', 'Most servers are down, so the config cannot change: start them'];
  if (stopped.for_resume.routes) {
    return ['bad', `${plural(routes.refusing, 'route')} refusing requests: start ${stopped.for_resume.down.join(', ')}, or run baton resume`];
  }
  if (routes.refusing) return ['bad', `${plural(routes.refusing, 'route')} refusing requests`];
  if (groups.unreadable) return ['bad', `${plural(groups.unreadable, 'group')} with too few servers up`];
  if (storage.failures_tolerated < 0) return ['bad', 'Some files cannot be read'];
  if (groups.total && !groups.writable) return ['bad', 'No group can store new files'];
  if (routes.full) return ['bad', `${plural(routes.full, 'route')} out of space`];
  if (massOutage) return ['bad', 'Mass outage: no server is being replaced'];
  if (groups.two_faults) return ['bad', `${plural(groups.two_faults, 'group')} with two faults: start a server, or salvage`];
  if (lost) return ['bad', `${plural(lost, 'file')} lost: baton audit names them`];
  if (failing >= manyFailures) return ['bad', `${count(100 * failing)}% of requests are failing`];
  if (storage.failures_tolerated < 1) return ['bad', 'One more lost server would lose files'];
  if (groups.no_successor) return ['warn', `${plural(groups.no_successor, 'group')} waiting for a server with room`];
  const slow = wait >= slowWait ? `requests wait ${brief(wait / 1e6)}` : '';
  if (down) return ['warn', `${plural(down, 'server')} down, ${slow || 'every route serving'}`];
  if (slow) return ['warn', `Slow: ${slow}`];
  if (failing > 0) return ['warn', 'Some requests are failing'];
  if (unknown) return ['warn', `${plural(unknown, 'server')} not heard from yet`];
  const absent = (members ?? []).filter(m => !m.up || m.problem).length;
  if (absent) return ['warn', `${plural(absent, 'control member')} down`];
  const full = servers.reduce((n, s) => n + fullDisks(s), 0);
  if (routes.short && full) return ['warn', `${plural(routes.short, 'route')} short of a copy: ${plural(full, 'disk')} full`];
  if (routes.short) return ['warn', `${plural(routes.short, 'route')} short of a copy`];
  if (groups.short) return ['warn', `${plural(groups.short, 'group')} short of a copy`];
  const failed = servers.reduce((n, s) => n + failedDisks(s), 0);
  if (failed) return ['warn', `${plural(failed, 'disk')} failed`];
  if (full) return ['warn', `${plural(full, 'disk')} full`];
  const unready = gateways.filter(g => g.state !== 'ready').length;
  if (unready) return ['warn', `${plural(unready, 'gateway')} not ready`];
  return ['good', 'Healthy'];
}

// withSlowServers lets no other trouble hide a slow server.
function withSlowServers([tone, words], servers) {
  const slow = servers.filter(s => s.slow);
  if (!slow.length) return [tone, words];
  const named = slow.length > 1 ? `${plural(slow.length, 'server')} are slow: ${slow.slice(0, 5).map(s => s.name).join(', ')}` : whySlow(slow[0]);
  return tone === 'good' ? ['warn', named] : [tone, `${words}. ${named}`];
}

function whySlow({name, slow_cause: cause, round_trip_ns: roundTrip, sync_ns: sync}) {
  if (cause === 'disk') return `${name} is slow: its disk takes ${brief(sync / 1e6)} for a sync`;
  const why = {cpu: ' for its CPU', link: ' for its link'}[cause] ?? '';
  return `${name} is slow: its peers wait ${brief(roundTrip / 1e6)}${why}`;
}

// withStandby lets no other trouble hide a standby's lag.
function withStandby([tone, words], standby) {
  if (!standby) return [tone, words];
  const [lagTone, lagWords] = standbyVerdict(standby);
  if (tone === 'good') return [lagTone, lagWords];
  return [lagTone === 'bad' ? lagTone : tone, `${words}. ${lagWords}`];
}

// longLag is the seconds from which a standby is behind, as in the alert.
const longLag = 60;

function standbyVerdict({reported, lag_seconds: lag, broken, kept, missing_secrets: missing}) {
  if (!reported) return ['warn', 'Standby: no worker has reported'];
  if (broken || kept) return ['bad', 'Standby: the first site may have lost writes'];
  if (missing) return ['bad', 'Standby: a site lacks the secret of the other'];
  if (lag === null) return ['warn', 'Standby: the first full copy has not ended'];
  return [lag > longLag ? 'bad' : 'good', `Standby, ${span(lag * 1000)} behind`];
}

const fullDisks = s => s.health === 'up' ? Math.max(Number(s.full), (s.disks ?? []).filter(d => d.full).length) : 0;

// The controller counts garbage once among the files' bytes, and with all its copies in garbage_bytes.
const copies = 3;
const storedNote = s => s.file_bytes ? `${(s.stored_bytes / s.file_bytes).toFixed(2)} stored per byte` : 'none yet';

const codingNote = s => s.code === 'none' ? 'new files stay in copies' : `${bytes(s.backlog_bytes)} due for ${s.code}`;

// serversUp gives no count while a new controller has yet to judge some servers. The old count could hide an outage.
function serversUp(servers) {
  const counted = health => servers.filter(s => s.health === health).length;
  const share = `${count(counted('up'))} of ${count(servers.length)}`;
  if (counted('unknown')) return ['Counting', `${share} heard from`, 'warn'];
  const zones = new Set(servers.map(s => s.zone.toLowerCase()));
  return [share, `in ${plural(zones.size, 'zone')}`, counted('down') ? 'warn' : ''];
}

// failuresToSpare gives no figure while a server that is counted on may be down.
function failuresToSpare(storage, servers) {
  const margin = storage.failures_tolerated;
  if (margin > 0 && servers.some(s => s.health === 'unknown')) return ['Counting', `${count(margin)} at most`, 'warn'];
  return [count(margin), marginNote(storage), margin < 1 ? 'bad' : margin < 2 ? 'warn' : ''];
}

function marginNote({failures_tolerated: margin, repair: {bytes_left: left, bytes_per_second: rate, time_left_ns: time}}) {
  if (margin < 0) return 'some files cannot be read';
  if (!left) return 'for the weakest file';
  return `${bytes(left)} to repair${rate ? `, at ${bytes(rate)}/s: ${span(time / 1e6)}` : ''}`;
}

const memberState = m => !m.up ? ['bad', 'down'] : m.problem ? ['warn', m.problem] : ['good', m.controller ? 'controller' : 'up'];
const memberItem = (m, tone, words) => el('li', '', el('code', '', m.address), el('span', `dot ${tone}`, words));
let lastMembers = [];

export function showMembers(members) {
  lastMembers = members;
  fill($('#members'), ...members.map(m => memberItem(m, ...memberState(m))));
}

// showOldMembers keeps the list when no newer one is to be had.
export function showOldMembers() {
  fill($('#members'), ...lastMembers.map(m => memberItem(m, 'faint', `was ${m.controller ? 'controller' : m.up ? 'up' : 'down'}`)));
}

export function showVerdict(tone, words) {
  $('#verdict').className = `pill dot ${tone}`;
  fill($('#verdict'), words);
}

export function showSummary(overview, recent) {
  const {servers, routes, groups, storage, garbage_bytes: garbage} = overview;
  const up = servers.filter(s => s.health === 'up');
  const offsets = up.map(s => s.clock_offset_ns / 1e6), skew = up.length ? Math.max(...offsets) - Math.min(...offsets) : 0;
  const fullest = Math.max(0, ...up.map(diskShare));
  const figure = (name, value, note, tone = '') => el('div', '', el('dt', '', name), el('dd', tone, value, el('small', '', note)));
  showVerdict(...withStandby(withSlowServers(verdict(overview, recent), servers), overview.standby));
  showMembers(overview.members ?? []);
  fill($('#version'), `Config version ${count(overview.version)}`);
  fill($('#figures'),
    figure('Servers up', ...serversUp(servers)),
    figure('Routes', count(routes.total), `of ${plural(overview.buckets, 'bucket')}`),
    figure('Changing hands', count(routes.total - routes.complete), `${count(routes.planned)} with a plan pending`),
    figure('Short of copies', count(routes.short), `${count(routes.refusing)} refusing requests`, routes.refusing ? 'bad' : routes.short ? 'warn' : ''),
    figure('Groups', count(groups.total), `${count(groups.short)} short of a copy`, groups.unreadable ? 'bad' : groups.short ? 'warn' : ''),
    figure('Files', bytes(Math.max(0, storage.file_bytes - garbage / copies)), storedNote(storage)),
    figure('Garbage', bytes(garbage), 'on all disks'),
    figure('Coded', bytes(storage.coded_bytes), codingNote(storage)),
    figure('Failures to spare', ...failuresToSpare(storage, servers)),
    figure('Clock skew', brief(skew), 'fastest less slowest', skew > toleratedSkew ? 'warn' : ''),
    figure('On disk', bytes(servers.reduce((total, s) => total + s.used_bytes, 0)), `the fullest is at ${Math.round(100 * fullest)}%`, fullest > fullDisk ? 'warn' : ''),
  );
}

export function showChanges({changes}) {
  const items = changes.toReversed().map(c =>
    el('li', '', el('code', '', c.order), el('small', '', [clock(Date.parse(c.time)), c.by, c.plan].filter(Boolean).join(' · '))));
  fill($('#changes'), ...items.length ? items : [el('li', 'empty', 'No operator has changed the config yet.')]);
}
