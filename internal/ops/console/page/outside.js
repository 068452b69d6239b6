// The gateways and the vault are outside the cluster. The console asks them itself, if its flags name them.
import {$, el, fill} from './dom.js';
import {plural, span} from './format.js';

// oldBackup is the age at which the alert BatonBackupIsOld fires.
const oldBackup = 48 * 3600e3;

export function showGateways({gateways = []}) {
  const tone = g => g.state === 'ready' ? 'good' : g.problem ? 'bad' : 'warn';
  $('#gateways').hidden = !gateways.length;
  fill($('#gateways ul'), ...gateways.toSorted((a, b) => !a.problem - !b.problem).map(g =>
    el('li', '', el('div', '', el('code', '', g.address), el('small', '', g.problem ?? '')), el('span', `dot ${tone(g)}`, g.state))));
}

function lastGood({snapshot, began, unfinished, problem}, now) {
  if (unfinished === undefined) return el('p', 'faint', problem ? 'Its age is not known.' : 'Asking the vault.');
  if (!snapshot) return el('p', 'dot warn', 'The vault has no good snapshot.');
  const age = now - Date.parse(began);
  return el('p', `dot ${age > oldBackup ? 'warn' : 'good'}`, `The last good snapshot began ${span(age)} ago.`, el('small', '', snapshot));
}

export function showBackup({backup, time}) {
  $('#backup').hidden = !backup;
  if (!backup) return;
  fill($('#backup .facts'), lastGood(backup, Date.parse(time)),
    el('p', '', backup.unfinished ? `${plural(backup.unfinished, 'run')} unfinished.` : ''),
    el('p', 'problem', backup.problem ? `The vault cannot be read: ${backup.problem}` : ''));
}
