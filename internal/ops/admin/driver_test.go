package admin

import (
	"encoding/json"
	"errors"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/sys/env"
)

// stage is a controller that clears one server at a time to stop, and those servers. Each counts as up for a second after it stops.
type stage struct {
	sync.Mutex
	turns     []api.Turn
	stopped   map[config.ServerID]time.Time
	unreached bool // the driver cannot reach the servers
}

func newStage(stages ...config.Stage) *stage {
	s := &stage{stopped: map[config.ServerID]time.Time{}}
	for i, at := range stages {
		s.turns = append(s.turns, api.Turn{ID: config.ServerID(i + 1), Stage: at, Boot: 1})
	}
	return s
}

func (s *stage) Send(_ string, req *wire.Request, _ time.Duration, done func(*wire.Reply, error)) {
	s.Lock()
	defer s.Unlock()
	switch {
	case req.Ping == nil:
		done(s.step(req.Attachment))
	case s.unreached || !s.stopped[req.To].IsZero():
		done(nil, errors.New("no connection"))
	default:
		done(&wire.Reply{From: wire.Sender{Boot: s.turns[req.To-1].Boot}}, nil)
	}
}

func (s *stage) step(text []byte) (*wire.Reply, error) {
	var step api.RedeployStep
	if err := json.Unmarshal(text, &step); err != nil {
		return nil, err
	}
	for i := range s.turns {
		t := &s.turns[i]
		stopped := s.stopped[t.ID]
		t.Back = t.Stopped != 0 && t.Boot > t.Stopped && (stopped.IsZero() || time.Since(stopped) < time.Second)
		if t.Back && slices.Contains(step.Restarted, t.ID) {
			t.Stage = config.Restarted
		}
	}
	next := slices.IndexFunc(s.turns, func(t api.Turn) bool { return t.Stage != config.Restarted })
	advances := step.Action == api.StepAdvance
	if advances && next >= 0 && s.turns[next].Stage == config.Waiting {
		s.turns[next].Stage, s.turns[next].Stopped = config.Stopping, s.turns[next].Boot
	}
	text, err := json.Marshal(api.RedeployState{Turns: s.turns, Ended: advances && next < 0})
	return &wire.Reply{Attachment: text}, err
}

// restart stops a server, and returns before the boot, which takes two seconds.
func (s *stage) restart(t api.Turn) error {
	s.Lock()
	defer s.Unlock()
	s.stopped[t.ID] = time.Now()
	time.AfterFunc(2*time.Second, func() {
		s.Lock()
		defer s.Unlock()
		delete(s.stopped, t.ID)
		s.turns[t.ID-1].Boot++
	})
	return nil
}

func (s *stage) redeploy(t *testing.T, restart func(api.Turn) error) error {
	order := Redeploy{Restart: restart, Timeout: time.Minute, Trial: 10 * time.Second, Linger: 10 * time.Second}
	_, err := NewClient(env.Real(0), s, []string{"c1"}).Redeploy(t.Context(), order)
	return err
}

func TestACommandMayRestartItsServerTwice(t *testing.T) {
	for unreached, limit := range map[bool]time.Duration{false: 21 * time.Second, true: time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			s, began := newStage(config.Waiting, config.Waiting), time.Now()
			s.unreached = unreached
			err := s.redeploy(t, func(turn api.Turn) error {
				first := s.restart(turn)
				time.Sleep(3 * time.Second)
				return errors.Join(first, s.restart(turn))
			})
			if took := time.Since(began); err != nil || took > limit {
				t.Errorf("with servers out of reach: %v, it took %v, and gave %v", unreached, took, err)
			}
		})
	}
}

func TestAResumedRedeployBeginsWithATrial(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStage(config.Restarted, config.Waiting)
		time.AfterFunc(6*time.Second, func() { _ = s.restart(api.Turn{ID: 1}) })
		err := s.redeploy(t, func(turn api.Turn) error {
			t.Error("the dying program has reached a second server")
			return s.restart(turn)
		})
		if err == nil || !strings.Contains(err.Error(), "has started again") {
			t.Errorf("got %v", err)
		}
	})
}
