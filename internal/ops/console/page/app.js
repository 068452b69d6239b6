import {call, session} from './api.js';
import {Bucket} from './bucket.js';
import {$, fill} from './dom.js';
import {askToCancel, askToMove} from './orders.js';
import {Past} from './past.js';
import {Servers} from './servers.js';
import {showChanges, showSummary, showVerdict} from './summary.js';
import {Timeline} from './timeline.js';

const pollEvery = 500, drawEvery = 100;

function signIn() {
  const form = $('#sign-in');
  form.hidden = false;
  form.elements.name.focus();
  form.onsubmit = async event => {
    event.preventDefault();
    try {
      session.open(await call('session', Object.fromEntries(new FormData(form))));
      form.hidden = true;
      watch();
    } catch (error) {
      fill($('output', form), error.message);
    }
  };
}

function showProblem(error) {
  $('#offline').hidden = !error;
  $('#console').classList.toggle('stale', Boolean(error));
  if (!error) return;
  showVerdict('bad', 'No answer from the controller');
  fill($('#offline'), `What is shown is old. Servers go on serving without the controller. (${error.message})`);
}

async function watch() {
  const past = new Past(), timeline = new Timeline(past, askToCancel), servers = new Servers(), bucket = new Bucket();
  let latest = {servers: []};
  $('#console').hidden = false;
  $('#sign-out').onclick = session.close;
  $('#open-move').onclick = () => askToMove(latest);
  setInterval(() => document.hidden || timeline.draw(past.now()), drawEvery);
  for (;; await new Promise(wake => setTimeout(wake, pollEvery))) {
    try {
      latest = await call('overview');
    } catch (error) {
      showProblem(error);
      continue;
    }
    showProblem();
    past.add(latest);
    showSummary(latest);
    showChanges(latest);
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
