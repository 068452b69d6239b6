package main

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"baton.example/baton/internal/ops/admin"
	"baton.example/baton/internal/proto/api"
)

// endedPlansShown is how many of the latest plans status shows even though they are complete.
const endedPlansShown = 5

func statusCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "status",
		Short:   "Show the servers, the plans, and how many routes and groups are in each state",
		Example: "  baton status\n  baton status --json",
		Args:    cobra.NoArgs,
	}
	return operate(cmd, func(client *admin.Client, _ []string) (wholeStatus, error) {
		s, err := client.Status()
		if err != nil {
			return wholeStatus{}, err
		}
		cluster, err := loadCluster(cmd)
		if err != nil || cluster.Token != "" { // a credential reaches only the console, whose page shows the members
			return wholeStatus{Status: s}, err
		}
		return wholeStatus{s, client.Members()}, nil
	}, func(w io.Writer, s wholeStatus) {
		showMembers(w, s.Members)
		showStatus(w, s.Status)
	})
}

// wholeStatus is the controller's status, with what each control member says of itself.
type wholeStatus struct {
	*api.Status
	Members []admin.Member `json:"members,omitempty"`
}

func showMembers(w io.Writer, members []admin.Member) {
	var phrases []string
	for _, m := range members {
		state := "down"
		switch {
		case m.Controller:
			state = "leads"
		case m.Problem != "":
			state = "takes no part (" + m.Problem + ")"
		case m.Up:
			state = "up"
		}
		phrases = append(phrases, m.Address+" "+state)
	}
	if len(phrases) > 0 {
		fmt.Fprintf(w, "Control members:\t%s\n", strings.Join(phrases, ", "))
	}
}

func showStatus(w io.Writer, s *api.Status) {
	r := s.Routes
	if s.Frozen != "" {
		fmt.Fprintf(w, "Orders are refused:\t%s\n", s.Frozen)
	}
	for _, advice := range s.Stopped.Advice() {
		fmt.Fprintf(w, "Refusing:\t%s\n", advice)
	}
	if s.Standby != nil {
		fmt.Fprintf(w, "Standby:\t%s\n", s.Standby.Summary())
		for _, alarm := range s.Standby.Alarms() {
			fmt.Fprintf(w, "Alarm:\t%s\n", alarm)
		}
	}
	fmt.Fprintf(w, "Config:\tversion %d, in format %d, at %s\n", s.Version, s.Format, timeText(s.Time))
	fmt.Fprint(w, "Settings:\t")
	for _, name := range slices.Sorted(maps.Keys(s.Settings)) {
		fmt.Fprintf(w, "%s=%s ", name, s.Settings[name])
	}
	fmt.Fprintf(w, "\nBuckets:\t%d, of which %d public\n", s.Buckets, s.Public)
	fmt.Fprintf(w, "Routes:\t%d: %d complete, %d settled, %d open, %d fixed; %d with a plan pending\n",
		r.Total, r.Complete, r.Settled, r.Open, r.Fixed, r.Planned)
	g := s.Groups
	fmt.Fprintf(w, "Groups:\t%d, with %s: %d complete, %d open; %d with a plan pending\n", g.Total, byteCount(g.Bytes), g.Total-g.Incomplete, g.Open, g.Planned)
	fmt.Fprintf(w, "Copies:\t%s short of three, %d refusing requests; %s short of copies or shards, %d with too few servers up\n",
		routeCount(r.Short), r.Refusing, plural(g.Short, "group"), g.Unreadable)
	showStandIns(w, s)
	for _, v := range s.Servers {
		if v.Slow {
			fmt.Fprintf(w, "Slow:\t%s: %s\n", v.Name, v.Why())
		}
	}
	showStorage(w, s.Storage)
	showEncryption(w, s.Encryption)
	if troubles := s.Troubles(); r.Short+s.Awaited.GroupsComplete > 0 && len(troubles) > 0 {
		fmt.Fprintf(w, "Because of:\t%s\n", strings.Join(troubles, "; "))
	}
	if s.Lost > 0 {
		fmt.Fprintf(w, "Lost:\t%s; `baton audit` names them, and each counts until it is deleted or written again. %s\n",
			plural(int(s.Lost), "file"), api.LostVersions)
	}
	if s.Auditing {
		fmt.Fprintln(w, "Auditing:\ta damaged piece had no other copy, so a file may be lost")
	}
	if s.Garbage > 0 {
		fmt.Fprintf(w, "Garbage:\tabout %s on all disks, of deleted and replaced files that are waiting out grace\n", byteCount(s.Garbage))
	}
	showCrowding(w, s)
	if r.Full > 0 {
		fmt.Fprintf(w, "Out of space:\t%s refusing new files; delete files or add servers\n", routeCount(r.Full))
	}
	if g.Total > 0 && g.Writable == 0 {
		fmt.Fprintln(w, "No new files:\tno open group has two holders that are up and have room")
	}
	for _, trouble := range s.DiskTroubles() {
		fmt.Fprintf(w, "Disk:\t%s\n", trouble)
	}
	showMigration(w, s)
	if s.FloorBucket != "" {
		fmt.Fprintf(w, "Oldest floor:\t%v, in %s\n", s.FloorAge.Round(time.Second), s.FloorBucket)
	}
	if s.Erasing.Routes > 0 {
		fmt.Fprintf(w, "Erasing is late:\t%s without a new floor, for which all three owners must be up and have room\n", routeCount(s.Erasing.Routes))
	}
	if len(s.Erasing.Servers) > 0 {
		fmt.Fprintf(w, "Erasing is late:\ton %s; look for a server that is down or full, or a damaged store\n", strings.Join(s.Erasing.Servers, ", "))
	}
	if s.MassOutage && s.Frozen == "" {
		fmt.Fprintln(w, "Mass outage:\ttoo many servers are down for any to be replaced; drain those that are gone for good")
	}

	fmt.Fprintln(w, "\nSERVER\tZONE\tWEIGHT\tHEALTH\tROUTES\tLIVE\tSLOTS\tPIECES\tUSED\tFREE\tCLOCK\tENDPOINT\tBUILD")
	for _, v := range s.Servers {
		fmt.Fprintf(w, "%s\t%s\t%g\t%s\t%d\t%s\t%d\t%s\t%s\t%s\t%+.1fs\t%s\t%s\n", v.Name, v.Zone, v.Weight, healthText(v), v.Routes,
			byteCount(v.Bytes), v.Slots, byteCount(v.PieceBytes), byteCount(v.Used), byteCount(v.Free), v.ClockOffset.Round(100*time.Millisecond).Seconds(), v.Endpoint, v.Build)
	}
	showDisks(w, s.Servers)
	if len(s.Plans) > 0 {
		fmt.Fprintln(w, "\nPLAN\tKIND\tROUTES\tSTART\tHAND-BACK\tSTATE")
	}
	for i, p := range s.Plans {
		if p.Complete && i < len(s.Plans)-endedPlansShown {
			continue
		}
		end := "-"
		if !p.End.IsZero() {
			end = timeText(p.End)
		}
		fmt.Fprintf(w, "%s\t%s\t%d\t%s\t%s\t%s\n", p.Plan, p.Kind, p.Routes, timeText(p.Start), end, planState(p, s.Time))
	}
}

func showEncryption(w io.Writer, e api.Encryption) {
	folders, header := "every folder", "refused"
	if len(e.Plain) > 0 {
		folders = "not on " + strings.Join(e.Plain, ", ")
	} else if !e.Complete {
		folders = "not yet confirmed by every process"
	}
	if e.Complete {
		header = "accepted"
	}
	fmt.Fprintf(w, "Encrypted:\t%s; SSE-S3 is %s\n", folders, header)
	if len(e.BesideSecret) > 0 {
		fmt.Fprintf(w, "Secret file:\ton a disk that it should protect, on %s\n", strings.Join(e.BesideSecret, ", "))
	}
}

func showStandIns(w io.Writer, s *api.Status) {
	var lenders []string
	for _, server := range s.Servers {
		if server.Lent > 0 {
			lenders = append(lenders, server.Name)
		}
	}
	if len(lenders) > 0 {
		fmt.Fprintf(w, "Stand-ins:\tin %s, for %s\n", routeCount(s.Routes.Lent), strings.Join(lenders, ", "))
	}
	if s.Routes.Exposed > 0 {
		fmt.Fprintf(w, "Exposed:\t%s that one more fault could stop\n", routeCount(s.Routes.Exposed))
	}
}

func showMigration(w io.Writer, s *api.Status) {
	var left []string
	for _, server := range s.Servers {
		if server.Old != nil {
			left = append(left, fmt.Sprintf("%s on %s", byteCount(server.Old.Bytes), server.Name))
		}
	}
	if s.Routes.Migrating > 0 || len(left) > 0 {
		fmt.Fprintf(w, "Format 1:\t%s migrating; left: %s\n", routeCount(s.Routes.Migrating), cmp.Or(strings.Join(left, ", "), "what is on servers that are down"))
	}
	for _, trouble := range s.MigrationTroubles() {
		fmt.Fprintf(w, "Stuck:\t%s\n", trouble)
	}
}

// showDisks lists the disks of the servers that have several, or one that has failed.
func showDisks(w io.Writer, servers []api.Server) {
	header := "\nSERVER\tDISK\tSIZE\tPIECES\tFREE\tROOM\tPROBLEM\n"
	for _, v := range servers {
		if len(v.Disks) < 2 && v.FailedDisks() == 0 {
			continue
		}
		for _, d := range v.Disks {
			if d.Full {
				d.Problem = "full"
			} else if d.Retiring {
				d.Problem = cmp.Or(d.Problem, "draining")
			}
			fmt.Fprintf(w, "%s%s\t%s\t%s\t%s\t%s\t%s\t%s\n",
				header, v.Name, d.Dir, byteCount(d.Capacity), byteCount(d.Used), byteCount(d.Free), byteCount(max(d.Room, 0)), d.Problem)
			header = ""
		}
	}
}

func healthText(s api.Server) string {
	text := string(s.Health)
	switch {
	case !s.MissesFiles() && (s.Unpulled == 0 || s.Health == api.Down):
	case s.Full:
		text += ", full"
	default:
		text += ", catching up"
	}
	if s.FailedDisks() > 0 {
		text += ", disk failed"
	}
	if !s.Full && slices.ContainsFunc(s.Disks, func(d api.Disk) bool { return d.Full }) {
		text += ", disk full"
	}
	switch {
	case s.Draining:
		text += ", draining"
	case s.Drained:
		text += ", drained"
	}
	return text
}

func planState(p api.Plan, now time.Time) string {
	switch {
	case p.Overdue > 0:
		return fmt.Sprintf("overdue on %s", routeCount(p.Overdue))
	case p.Cancelled:
		return "cancelled"
	case p.Undone:
		return "undone"
	case p.Complete:
		return "complete"
	case p.Pending == 0:
		return "handing over"
	case !p.End.IsZero() && now.After(p.Start):
		return "on loan"
	}
	if (p.Slots > 0 || p.Disk != nil) && now.After(p.Start) {
		return "moving"
	}
	return "planned"
}

func routesCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "routes",
		Short:   "List the routes and their windows",
		Example: "  baton routes --bucket designs",
		Args:    cobra.NoArgs,
	}
	bucket := cmd.Flags().String("bucket", "", "list only the routes of this `BUCKET`")
	return operate(cmd, func(client *admin.Client, _ []string) ([]api.Route, error) { return client.Routes(*bucket) }, showRoutes)
}

func showRoutes(w io.Writer, routes []api.Route) {
	fmt.Fprintln(w, "BUCKET\tHASHES\tWINDOW\tSTATE\tSTART\tEND\tOWNERS\tNOTE")
	for _, r := range routes {
		head := r.Bucket + "\t" + hashesText(r.From, r.To)
		for _, v := range r.Windows {
			note := v.Plan
			switch {
			case v.Closed:
				note += " closed"
			case v.Loan:
				note += " loan"
			case v.Renewal:
				note += " renewal"
			}
			fmt.Fprintf(w, "%s\t%d\t%s\t%s\t%s\t%s\t%s\n",
				head, v.Number, v.State, timeText(v.Start), timeText(v.End), strings.Join(v.Owners, " "), strings.TrimSpace(note))
			head = "\t"
		}
	}
}

func showCrowding(w io.Writer, s *api.Status) {
	if crowding := s.Crowding(); crowding != "" {
		fmt.Fprintf(w, "Zones:\t%s\n", crowding)
	}
}
