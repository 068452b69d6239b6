import {call, session} from './api.js';
import {Bucket} from './bucket.js';
import {$, fill} from './dom.js';
import {span} from './format.js';
import {askToCancel, askToMove, toast} from './orders.js';
import {showBackup, showGateways} from './outside.js';
import {Past} from './past.js';
import {Servers} from './servers.js';
import {showChanges, showMembers, showOldMembers, showSummary, showVerdict} from './summary.js';
import {Timeline} from './timeline.js';

const pollEvery = 500, drawEvery = 100, lateAfter = 2500;

function signIn() {
  const form = $('#sign-in');
  form.hidden = false;
  form.elements.password.focus();
  form.onsubmit = async event => {
    event.preventDefault();
    const button = $('button', form);
    button.disabled = true;
    try {
      session.open(await call('session', Object.fromEntries(new FormData(form))));
      form.hidden = true;
      watch();
    } catch (error) {
      fill($('output', form), error.message);
      button.disabled = false;
    }
  };
}

// showProblem marks what is shown as old. With no arguments it takes the mark away.
function showProblem(verdict, detail) {
  $('#offline').hidden = !verdict;
  $('#console').classList.toggle('stale', Boolean(verdict));
  if (!verdict) return;
  showVerdict('bad', verdict);
  fill($('#offline .cause'), detail);
}

// draw stops the timeline at the last overview while no other comes: what was planned for later may not have happened.
function draw(timeline, past) {
  const stale = !$('#offline').hidden, {heard} = past;
  if (stale) fill($('#offline .age'), heard ? `What is shown is ${span(past.now() - heard)} old.` : 'Nothing has been heard yet.');
  if (stale && heard) timeline.draw(heard, 'last heard');
  else timeline.draw(past.now(), 'now');
}

// askForOverview returns nothing if it fails. An answer that is late is a problem already, long before the call gives up.
async function askForOverview() {
  const late = setTimeout(() => {
    if (!$('#offline').hidden) return;
    showProblem('No answer', 'The console or the controller has stopped answering.');
    showOldMembers();
  }, lateAfter);
  try {
    return await call('overview');
  } catch (error) {
    // With no controller the console cannot check a token, and so does not name the members to its holder.
    if (error.answer?.members) showMembers(error.answer.members);
    else showOldMembers();
    if (error.status === 502) showProblem('No answer from the controller', error.message);
    else showProblem('No answer from the console', 'Nothing is known of the cluster until the console is back.');
  } finally {
    clearTimeout(late);
  }
}

// signOut keeps a password's session if the console has not heard, so that the operator can see that and try again.
function signOut() {
  if (session.isCredential) session.close();
  else call('sign-out', {}).then(session.close, error => toast(`You are still signed in. ${error.message}`));
}

async function watch() {
  const past = new Past(), timeline = new Timeline(past, askToCancel), servers = new Servers(), bucket = new Bucket();
  let latest = {servers: []};
  $('#console').hidden = false;
  $('#sign-out').onclick = signOut;
  $('#open-move').onclick = () => askToMove(() => latest);
  setInterval(() => document.hidden || draw(timeline, past), drawEvery);
  call('samples').then(samples => past.recall(samples), () => {}); // the loop below says if calls fail
  call('handovers').then(moments => past.recallHandovers(moments), () => {});
  for (;; await new Promise(wake => setTimeout(wake, pollEvery))) {
    const overview = await askForOverview();
    if (!overview) continue;
    latest = overview;
    showProblem();
    past.add(latest);
    showSummary(latest, past.recent());
    showChanges(latest);
    showGateways(latest);
    showBackup(latest);
    for (const panel of [timeline, servers, bucket]) panel.show(latest);
  }
}

// A link from baton up or baton console carries a session.
if (location.hash) {
  session.open(location.hash.slice(1));
  history.replaceState(null, '', location.pathname);
}
addEventListener('hashchange', () => location.reload());
if (session.token) watch();
else signIn();
