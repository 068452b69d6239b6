package console

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"time"

	"baton.example/baton/internal/ops/admin"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/sys/typed"
)

// planForm is what the dialog sends for any plan, with its durations as they were typed. A drain's server is From.
type planForm struct {
	api.Move
	In  string `json:"in"`
	For string `json:"for"`
}

func (f planForm) parse() (m api.Move, err error) {
	m = f.Move
	if m.In, err = duration("Starts in", f.In); err != nil {
		return m, err
	}
	loan := strings.TrimSpace(f.For)
	if m.For, err = duration("Hand back after", cmp.Or(loan, "0")); err == nil && loan != "" && m.For == 0 {
		err = errors.New("“Hand back after” must be empty, or a time such as 10m")
	}
	return m, err
}

func duration(label, text string) (time.Duration, error) {
	d, err := typed.Duration(text)
	if err != nil {
		return 0, fmt.Errorf("“%s”: %w", label, err)
	}
	if d < 0 || d > api.Horizon {
		return 0, fmt.Errorf("“%s” must be between 0 s and a year", label)
	}
	return d, nil
}

// inFormsWords puts the dialog's labels and the API's fields in place of the flags that the controller's refusals name.
func inFormsWords(problem string) string {
	return strings.NewReplacer(
		"say what to move, with --routes N, --bucket B or --from SERVER", "say what to move",
		": see drain --undo", "", "--routes", "“How many”", "--bucket", "“Bucket”", "--from", "“Server”", "--to", "“To server”",
		"--replace", "“Owners to replace”", "--gateway", "gateway",
		"--prefix", "prefix", "--expires", "expires", "--no-destroy", "no_destroy",
		"--read-all", "read_all", "--read BUCKET", "read", "--write BUCKET", "write", "--read", "read", "--write", "write", "--admin", "admin",
	).Replace(problem)
}

// planning serves one kind of plan.
func planning(place func(*admin.Client, api.Move) (*api.Moved, error)) call {
	return func(w http.ResponseWriter, r *http.Request, operator visitor) {
		form, ok := receive[planForm](w, r, operator)
		if !ok {
			return
		}
		parsed, err := form.parse()
		if err != nil {
			fail(w, http.StatusBadRequest, err)
			return
		}
		moved, err := place(operator.Client, parsed)
		relay(w, moved, err)
	}
}

func move(operator *admin.Client, m api.Move) (*api.Moved, error) {
	if err := m.Check(); err != nil {
		return nil, admin.Refusal(err.Error())
	}
	return operator.Move(m)
}

func drain(operator *admin.Client, m api.Move) (*api.Moved, error) {
	return operator.Drain(api.Drain{Order: m.Order(), Server: m.From})
}

func rebalance(operator *admin.Client, m api.Move) (*api.Moved, error) {
	return operator.Rebalance(api.Rebalance{Order: m.Order()})
}

func cancel(w http.ResponseWriter, r *http.Request, operator visitor) {
	order, ok := receive[api.Cancel](w, r, operator)
	if !ok {
		return
	}
	cancelled, err := operator.Cancel(order.Plan)
	relay(w, cancelled, err)
}
