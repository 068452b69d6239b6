import {$, el, fill} from './dom.js';
import {brief, bytes, clock, count, plural} from './format.js';
import {diskShare, failedDisks, fullDisk} from './servers.js';

// toleratedSkew is the span of clocks within which no handover is held up.
const toleratedSkew = 2500;

function verdict({servers, routes, groups, mass_outage: massOutage, lost_files: lost}, down) {
  if (routes.refusing) return ['bad', `${plural(routes.refusing, 'route')} refusing requests`];
  if (groups.unreadable) return ['bad', `${plural(groups.unreadable, 'group')} with no server up`];
  if (groups.total && !groups.writable) return ['bad', 'No group can store new files'];
  if (routes.full) return ['bad', `${plural(routes.full, 'route')} out of space`];
  if (massOutage) return ['bad', 'Mass outage: no server is being replaced'];
  if (groups.two_faults) return ['bad', `${plural(groups.two_faults, 'group')} with two faults: start a server, or salvage`];
  if (lost) return ['bad', `${plural(lost, 'file')} lost: baton audit names them`];
  if (groups.no_successor) return ['warn', `${plural(groups.no_successor, 'group')} waiting for a server with room`];
  if (down) return ['warn', `${plural(down, 'server')} down, every route serving`];
  const full = servers.filter(s => s.full).length;
  if (routes.short && full) return ['warn', `${plural(routes.short, 'route')} short of a copy: ${plural(full, 'disk')} full`];
  if (routes.short) return ['warn', `${plural(routes.short, 'route')} short of a copy`];
  if (groups.short) return ['warn', `${plural(groups.short, 'group')} short of a copy`];
  const failed = servers.reduce((n, s) => n + failedDisks(s), 0);
  if (failed) return ['warn', `${plural(failed, 'disk')} failed`];
  return ['good', 'Healthy'];
}

export function showVerdict(tone, words) {
  $('#verdict').className = `pill dot ${tone}`;
  fill($('#verdict'), words);
}

export function showSummary(overview) {
  const {servers, routes, groups} = overview;
  const up = servers.filter(s => s.health === 'up'), down = servers.filter(s => s.health === 'down').length;
  const offsets = up.map(s => s.clock_offset_ns / 1e6), skew = up.length ? Math.max(...offsets) - Math.min(...offsets) : 0;
  const fullest = Math.max(0, ...up.map(diskShare));
  const figure = (name, value, note, tone = '') => el('div', '', el('dt', '', name), el('dd', tone, value, el('small', '', note)));
  showVerdict(...verdict(overview, down));
  fill($('#version'), `Config version ${count(overview.version)}`);
  fill($('#figures'),
    figure('Servers up', `${count(up.length)} of ${count(servers.length)}`, `in ${plural(new Set(servers.map(s => s.zone.toLowerCase())).size, 'zone')}`, down ? 'warn' : ''),
    figure('Routes', count(routes.total), `of ${plural(overview.buckets, 'bucket')}`),
    figure('Changing hands', count(routes.total - routes.complete), `${count(routes.planned)} with a plan pending`),
    figure('Short of copies', count(routes.short), `${count(routes.refusing)} refusing requests`, routes.refusing ? 'bad' : routes.short ? 'warn' : ''),
    figure('Groups', count(groups.total), `${count(groups.short)} short of a copy`, groups.unreadable ? 'bad' : groups.short ? 'warn' : ''),
    figure('Clock skew', brief(skew), 'fastest less slowest', skew > toleratedSkew ? 'warn' : ''),
    figure('On disk', bytes(servers.reduce((total, s) => total + s.used_bytes, 0)), `the fullest is at ${Math.round(100 * fullest)}%`, fullest > fullDisk ? 'warn' : ''),
  );
}

export function showChanges({changes}) {
  const items = changes.toReversed().map(c =>
    el('li', '', el('code', '', c.order), el('small', '', [clock(Date.parse(c.time)), c.by, c.plan].filter(Boolean).join(' · '))));
  fill($('#changes'), ...items.length ? items : [el('li', 'empty', 'No operator has changed the config yet.')]);
}
