package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"lifeboat/internal/core/server"
	"lifeboat/internal/core/server/reading/report"
	"lifeboat/internal/host/serverhost"
	"lifeboat/internal/service/control"
)

type statusReport struct {
	control.Status
	// Exposure is absent on a spare and on a stopped server, which hear no phones.
	Exposure *server.Exposure `json:"if_server_died,omitempty"`
}

func newStatusCommand() *cobra.Command {
	var dir string
	var asJSON bool
	cmd := &cobra.Command{
		Use:   "status --data DIR",
		Short: "Say where the site stands, and what would be lost if the server died now",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return read(cmd, dir, func(ctx context.Context, c *control.Client) error {
				status, err := c.Status(ctx)
				if err != nil {
					return err
				}
				report := statusReport{Status: status}
				if exposure, err := c.Exposure(ctx); err == nil && !status.Role.Stopped {
					report.Exposure = &exposure
				}
				if asJSON {
					return printJSON(cmd.OutOrStdout(), report)
				}
				return report.print(cmd.OutOrStdout())
			})
		},
	}
	serverDataFlag(cmd, &dir)
	stoppedKitFlag(cmd)
	cmd.Flags().BoolVar(&asJSON, "json", false, "print one JSON object")
	return cmd
}

func (r statusReport) print(w io.Writer) error {
	t := newTable(w)
	switch held := r.Role.Copy; {
	case r.State == control.DiskFailed:
		t.row("state\t%s; %s", r.State, r.Role.DiskError)
		t.row("\tIt confirms nothing, and phones keep their writes. Make room, and it goes on by itself.")
		t.row("in memory\t%d events, the latest not yet on its disk; %s", r.InMemory.Events, control.Describe(r.InMemory.Standing))
	case r.Role.Locked && r.Role.Standby == nil:
		t.row("state\t%s; locked", r.State)
	case r.Role.Standby != nil:
		t.row("state\tstandby, %s, at %s", r.Role.Standby.State, r.Role.Standby.URL)
		t.row("\t%s", r.Role.Standby.Advice)
		printMove(t, r.Role)
	case held != nil:
		switch {
		case r.Role.Revoked:
			t.row("state\trevoked; it copies nothing more from %s, and phones refuse it", r.Role.Following)
		case r.Role.Mirror:
			t.row("state\tmirror; it copies %s, and never takes over", cmp.Or(r.Role.Following, "the site when that calls"))
		default:
			t.row("state\tspare; it follows %s, and takes over if that goes silent", r.Role.Following)
		}
		t.row("copy\t%d entries; connected: %v", held.Entries, held.Connected)
		if r.Role.DiskError != "" {
			t.row("warning\tit can neither keep that copy nor take over: %s", r.Role.DiskError)
		}
	default:
		r.printHistory(t)
		printCheckpointStanding(t, r.Checkpoint)
		printRehearsals(t, r.Rehearsals)
		r.printHolders(t)
		r.printCarried(t)
	}
	if site := r.Role.Site; site != nil {
		t.row("last contact\t%s", localTime(site.Last))
	}
	for _, call := range r.Role.Calls {
		t.row("calls mirror\t%s; connected: %v; last contact: %s", call.URL, call.Connected, strings.TrimSuffix(localTime(call.LastContact)+"; "+call.Problem, "; "))
	}
	for _, warning := range r.Role.Warnings {
		t.row("warning\t%s", warning)
	}
	if r.Role.KeyOnDisk {
		advice := serverhost.KeyOnDiskAdvice
		if r.Closed {
			advice = "A thief could read this server, because its key is on its disk: a closed mission has no phones to hold it."
		}
		t.row("disk key\t%s", advice)
	}
	if usb := r.Role.USB; usb != nil {
		t.row("USB copy\t%s", strings.TrimSuffix(fmt.Sprintf("%s, %d entries in %s (%s)", usb.State, usb.Entries, usb.Dir, usb.Error), " ()"))
		if usb.SameDisk {
			t.row("\twarning: that folder is on the server's own disk")
		}
	}
	if x := r.Exposure; x != nil {
		printPromise(t, x)
		printRoom(t, x)
		printHubs(t, x)
		t.row("\nIf the server died now, with no spare and no USB copy:")
		t.row("  alone\t%d entries lost", x.Server)
		t.row("  with one phone\tat most %d", x.OnePhone)
		t.row("  with two phones\tat most %d", x.TwoPhones)
		t.row("  with a ward's phones\tat most %s", strings.TrimSuffix(fmt.Sprintf("%d (%s)", x.Ward, x.WorstWard), " ()"))
		t.row("  with every hub\tat most %d", x.WithHubs)
		t.row("  with every phone on shift\tat most %d", x.Shift)
		t.row("  with all that are not connected\tat most %d", x.Away)
		printCanLose(t, x)
		if x.Uncounted > 0 {
			t.row("  not counted\tcopies on %d phones that have not been heard lately", x.Uncounted)
		}
	}
	return t.Flush()
}

// printCanLose has a row for each sort of record that the site has.
func printCanLose(t table, x *server.Exposure) {
	row := func(phones *int, records string) {
		switch {
		case phones == nil:
		case *phones == 0:
			t.row("  could lose\tno phone, for %s", records)
		default:
			t.row("  could lose\tany %d of %d phones, for %s", *phones, x.Phones, records)
		}
	}
	if x.CanLose == nil {
		row(x.NewestCanLose, "the records")
	} else {
		row(x.CanLose, "the older records")
		row(x.NewestCanLose, "the newest records")
	}
	row(x.PicturesCanLose, "pictures")
}

func printPromise(t table, x *server.Exposure) {
	if x.PhonesNeeded > 0 {
		t.row("rebuild\tAny %d of these %d phones can rebuild everything, up to the last sync of the freshest.", x.PhonesNeeded, x.PhonesCounted)
	}
	if !x.SyncedBy.IsZero() {
		t.row("\tThe one that synced longest ago did so at %s.", localTime(x.SyncedBy))
	}
	if len(x.NeverFreshest) > 0 {
		t.row("\tThese lack the newest records, so one must be another: %s.", english.WordSeries(x.NeverFreshest, "and"))
	}
	if !x.PromisedUntil.IsZero() {
		t.row("\tRecords from after %s may need more phones.", localTime(x.PromisedUntil))
	}
	if x.PhonesNeeded > 0 && x.Large != (server.LargeRoom{}) {
		t.row("\tPhotos and other large records are apart from that, and need more phones.")
	}
	if x.PhonesNeededForEssentials < x.PhonesNeeded {
		t.row("\tAny %d can rebuild the essentials.", x.PhonesNeededForEssentials)
	}
	for _, warning := range x.Warnings {
		t.row("warning\t%s", warning)
	}
}

func printRoom(t table, x *server.Exposure) {
	room := x.Room
	if room.Capacity > 0 {
		t.row("room on phones\t%d%% used: %.1f MB of history, of the %.1f that they can keep safe",
			100*room.History/room.Capacity, float64(room.History)/1e6, float64(room.Capacity)/1e6)
	}
	if forecast := room.Forecast; forecast != nil {
		t.row("\tDays of room left at today's rate: %d. It will run short on %s.", forecast.DaysLeft, x.RoomUntil)
		if forecast.Advice != "" {
			t.row("\t%s", forecast.Advice)
		}
	}
	if large := x.Large; large != (server.LargeRoom{}) {
		t.row("room for photos\t%.1f MB kept, and room for %.1f more; %.1f came in the last day",
			float64(large.Kept)/1e6, float64(large.Left)/1e6, float64(large.PerDay)/1e6)
	}
	if room.Warning != "" {
		t.row("warning\t%s", room.Warning)
	}
}

func (r statusReport) printHistory(t table) {
	t.row("site\t%s", r.Site)
	t.row("state\t%s", control.Describe(r.Standing))
	printMove(t, r.Role)
	if r.WaitingForPhones > 0 {
		t.row("WAITING\tOpen the app on %s.", english.Plural(r.WaitingForPhones, "more phone", ""))
	}
	if r.RollCall != nil {
		printRollCall(t, r.RollCall)
	}
	if r.Thin.Warning != "" {
		t.row("WARNING\t%s", r.Thin.Warning)
	}
	t.row("events\t%d", r.Events)
	t.row("missing\t%d", r.Missing)
	if p := r.Pictures; p.Held+p.Missing > 0 {
		t.row("pictures\t%d held, of which %d are not yet safe; %d missing", p.Held, p.Unsafe, p.Missing)
	}
	t.row("fingerprint\t%s", r.Fingerprint)
	if r.ForReview > 0 {
		t.row("for review\t%d events of revoked phones or servers; see `lifeboat review`", r.ForReview)
	}
	if r.UncheckedBodies > 0 {
		t.row("unchecked\t%s came back from the phones that wrote them, with no seal left to check the content by", english.Plural(r.UncheckedBodies, "record", ""))
	}
	for _, clash := range r.KeyClashes {
		t.row("warning\t%v", clash)
	}
	for _, act := range r.Pending {
		t.row("pending\t%s: in force here, but not yet known to be on three phones, so a rebuild could undo it", act)
	}
	for _, damage := range r.Damage {
		t.row("damage\t%s", damage)
	}
}

func printKit(t table, kit *report.KitStatus) {
	if kit == nil {
		return
	}
	t.row("kit\tnumber %d, code %s", kit.Changes+1, kit.Code)
	if kit.InForce && len(kit.Lagging) > 0 {
		t.row("\tThese phones may still trust an older one: %s.", strings.Join(kit.Lagging, ", "))
	}
	if len(kit.Leaked) > 0 {
		t.row("\tThese revoked phones were given its keys: %s.", strings.Join(kit.Leaked, ", "))
	}
}

func printRollCall(t table, wait *server.RollCallWait) {
	t.row("WAITING\tThe phones within reach have nothing more. Open the app on %s, which may have newer records.",
		english.Plural(wait.Phones, "more phone", ""))
	if len(wait.Among) > 0 {
		t.row("\tThese were in use last: %s.", strings.Join(wait.Among, ", "))
	}
	t.row("\tWithout them, the server goes on at %s.", wait.Until.Format(time.RFC3339))
}

func (r statusReport) printHolders(t table) {
	online := 0
	for _, p := range r.Phones {
		if p.Online {
			online++
		}
	}
	t.row("phones\t%d on the roster, %d connected, %d unheard", len(r.Phones), online, len(r.Unheard))
	r.printLocked(t)
	for _, p := range r.Phones {
		if p.Retiring && !p.WrittenOff {
			t.row("retiring\t%s has not erased itself yet; keep the app open on it", p.Name)
		}
		if p.NoRoom {
			t.row("warning\t%s cannot write to its storage, so it saves nothing and its copies do not count; free some room on it", p.Name)
		}
	}
	printKit(t, r.Kit)
	for _, s := range r.Servers {
		note := ""
		switch {
		case s.Revoked:
			note = ", revoked"
		case s.This:
			note = ", this one"
		case s.New:
			note = ", NEW on " + s.Since.Format(time.DateOnly) + "; name it with `lifeboat setting server` if it is yours, and otherwise revoke it"
		}
		stamped := "last term " + s.LastTerm
		if s.LastTerm == "" {
			stamped = "has never stamped"
		}
		if s.Name != "" {
			stamped = s.Name + ", " + stamped
		} else if s.Machine != "" {
			stamped = s.Kind + " on " + s.Machine + ", " + stamped
		}
		t.row("server\t%s, %s%s", s.Key[:control.ShortKey], stamped, note)
	}
	for _, s := range r.Standbys {
		tried := "never tried"
		if !s.Tried.IsZero() {
			tried = "last tried " + s.Tried.Format(time.DateOnly)
		}
		t.row("standby\t%s at %s: %s, %s", s.Key[:control.ShortKey], s.URL, s.State, tried)
	}
	for _, url := range r.Role.Spares {
		t.row("spare\t%s", url)
	}
}
