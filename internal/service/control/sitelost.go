package control

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"lifeboat/internal/core/server"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/host/serverhost"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/trust"
	"lifeboat/internal/service/zones"
	"lifeboat/internal/storage/folder"
	"lifeboat/internal/storage/kit"
)

// This file has the steps by which a server takes the place of a site that was overrun. The command and the console both
// lead an operator through them. Each step may be repeated, and the folder remembers how far they have come.
//
// The order is what keeps a thief out. No device is let in until the lost phones are revoked, and the lost servers are
// revoked only when the survivors have handed over what those had stamped.

const (
	siteLossCommand command[struct{}, SiteLoss]     = "/site-loss"
	lossStepCommand command[lossStepArgs, SiteLoss] = "/site-loss-step"
)

// The steps.
const (
	LossBegin   = "begin"   // a mirror, spare or standby starts again as the server, and keeps every device waiting
	LossCancel  = "cancel"  // it goes back to what it was
	LossPreview = "preview" // say what LossChoose would do
	LossChoose  = "choose"  // revoke the phones that are not survivors, and let the others in
	LossFinish  = "finish"  // go as far as can be gone now; it is repeated until the stage is done
)

// ErrNothingToCancel refuses LossCancel.
var ErrNothingToCancel = errors.New("there is nothing to cancel: that is possible only until the survivors are named")

// A LossStep is one request of the operator's.
type LossStep struct {
	Step string `json:"step"`
	// At is since when the site's devices may have been in other hands. See ReadPastTime.
	At string `json:"at,omitempty"`
	// Phones and Servers name those that are safe.
	Phones  []string `json:"phones,omitempty"`
	Servers []string `json:"servers,omitempty"`
	// GoOn has LossFinish stop waiting for survivors that have not come.
	GoOn bool `json:"go_on,omitempty"`
}

// A SiteLoss is where the steps stand.
type SiteLoss struct {
	Stage folder.LossStage `json:"stage"`
	// CanChoose is set once the server leads, and has the site's list of devices.
	CanChoose bool         `json:"can_choose"`
	URL       string       `json:"url"`
	Zone      string       `json:"zone,omitempty"`
	Now       time.Time    `json:"now,omitzero"`
	Seized    time.Time    `json:"seized,omitzero"`
	Phones    []LossDevice `json:"phones"`
	Servers   []LossDevice `json:"servers"`
	// Consequences is a preview's, in sentences.
	Consequences []string `json:"consequences,omitempty"`
	// RevokesNothing is set by a preview of a choice that has been made already.
	RevokesNothing bool `json:"revokes_nothing,omitempty"`
	// Waiting says why LossFinish could go no further. Absent names the survivors that GoOn would stop waiting for.
	Waiting string   `json:"waiting,omitempty"`
	Absent  []string `json:"absent,omitempty"`
}

// A LossDevice is a phone or another server that is not revoked.
type LossDevice struct {
	Name    string `json:"name"`           // as a step names it
	About   string `json:"about"`          // its ward, or what kind of server it is
	Calling bool   `json:"calling"`        // it is connected, or is waiting to be
	Safe    bool   `json:"safe,omitempty"` // the operator has named it
}

type lossStepArgs struct {
	LossStep
	Kit []byte
}

// SiteLoss asks where the steps stand.
func (c *Client) SiteLoss(ctx context.Context) (SiteLoss, error) {
	return siteLossCommand.call(ctx, c, struct{}{})
}

// TakeLossStep takes one step. The server may be starting again before it has answered LossBegin or LossCancel.
func (c *Client) TakeLossStep(ctx context.Context, k *kit.Kit, step LossStep) (SiteLoss, error) {
	if _, err := c.Role(ctx); err != nil { // the kit goes only to a port that has just proved to be the server's
		return SiteLoss{}, err
	}
	return lossStepCommand.call(ctx, c, lossStepArgs{step, k.Marshal()})
}

func (h handlers) siteLoss(ctx context.Context, _ struct{}) (SiteLoss, error) {
	host, running := h.backend.(*serverhost.Host)
	if !running {
		return SiteLoss{}, ErrNotRunning
	}
	return SiteLossOf(ctx, host)
}

func (h handlers) lossStep(ctx context.Context, args lossStepArgs) (SiteLoss, error) {
	host, running := h.backend.(*serverhost.Host)
	k, err := kit.Parse(args.Kit)
	if err != nil || !running {
		return SiteLoss{}, cmp.Or(err, ErrNotRunning)
	}
	return TakeLossStep(ctx, host, k, args.LossStep)
}

// SiteLossOf is Client.SiteLoss for a server in this process.
func SiteLossOf(ctx context.Context, host *serverhost.Host) (SiteLoss, error) {
	return describeLoss(ctx, host, host.SiteLoss())
}

func describeLoss(ctx context.Context, host *serverhost.Host, loss folder.SiteLoss) (SiteLoss, error) {
	state := SiteLoss{Stage: loss.Stage, URL: host.URL(), Seized: loss.Seized, Phones: []LossDevice{}, Servers: []LossDevice{}}
	if !leads(host) {
		return state, nil
	}
	err := host.Peek(ctx, func(s *server.Server) {
		state.CanChoose, state.Now = s.CanTakeOver(), siteNow(s)
		state.Zone = cmp.Or(s.Roster().Setting(roster.SettingZone), state.Now.Format("MST"))
		state.Phones = append(state.Phones, phonesOf(s, loss)...)
		for _, other := range otherServers(s) {
			state.Servers = append(state.Servers, LossDevice{Name: other.Label(), About: other.Kind, Calling: s.ServerCalls(other.key), Safe: slices.Contains(loss.Kept, other.key)})
		}
	})
	return state, err
}

func phonesOf(s *server.Server, loss folder.SiteLoss) (phones []LossDevice) {
	for _, m := range unrevokedPhones(s) {
		phones = append(phones, LossDevice{Name: m.Label, About: m.Ward, Calling: s.PhoneCalls(m.Phone), Safe: slices.Contains(loss.Survivors, m.Phone)})
	}
	return phones
}

// goesBy reports whether an operator could mean a server by a name: its label, what it was named, or the start of its key.
func (d LossDevice) goesBy(name string) bool {
	return d.Name == name || strings.HasPrefix(d.Name, name+" (") ||
		len(name) >= ShortKey && strings.HasSuffix(d.Name, "("+strings.ToLower(name[:ShortKey])+")")
}

// SafeNames is those of the devices that the operator has named.
func SafeNames(devices []LossDevice) (names []string) {
	for _, device := range devices {
		if device.Safe {
			names = append(names, device.Name)
		}
	}
	return names
}

func leads(host *serverhost.Host) bool {
	role := host.Role()
	return !role.Locked && !role.Mirror && role.Refusal() == nil && !host.Restarting()
}

func siteNow(s *server.Server) time.Time {
	return s.Time().In(cmp.Or(zones.Load(s.Roster().Setting(roster.SettingZone)), time.Local))
}

func unrevokedPhones(s *server.Server) []roster.Member {
	return slices.DeleteFunc(slices.Clone(s.Roster().Members()), func(m roster.Member) bool { return m.Revoked || m.Line != m.Phone })
}

func otherServers(s *server.Server) []KnownServer {
	return slices.DeleteFunc(knownServers(s), func(k KnownServer) bool { return k.This || k.Revoked })
}

// TakeLossStep is Client.TakeLossStep for a server in this process.
func TakeLossStep(ctx context.Context, host *serverhost.Host, k *kit.Kit, step LossStep) (SiteLoss, error) {
	if err := cmp.Or(k.Matches(host.Identity()), k.Replaces(host.Identity())); err != nil {
		return SiteLoss{}, err
	}
	loss := host.SiteLoss()
	switch step.Step {
	case LossBegin:
		if loss.Unfinished() || leads(host) {
			return SiteLossOf(ctx, host)
		}
		return SiteLoss{Stage: folder.Choosing}, host.RestartAs(loss.Begun(host.Role().Mirror), k)
	case LossCancel:
		if loss.Stage != folder.Choosing {
			return SiteLoss{}, ErrNothingToCancel
		}
		return SiteLoss{}, host.RestartAs(loss.BeforeChoosing(), k)
	case LossPreview, LossChoose:
		return choose(ctx, host, k.Root().Key(), step)
	case LossFinish:
		return finish(ctx, host, k.Root(), step.GoOn)
	}
	return SiteLoss{}, fmt.Errorf("%.40q is not a step; they are begin, cancel, preview, choose and finish", step.Step)
}

// choose names the survivors, or corrects them until the recovery has finished. If the roster shows that another machine has
// finished this very recovery, it revokes nothing, and only lets the devices in.
func choose(ctx context.Context, host *serverhost.Host, kit trust.Key, step LossStep) (SiteLoss, error) {
	before := host.SiteLoss()
	var loss folder.SiteLoss
	var stampedSince int
	_, err := change(ctx, host, func(s *server.Server) (err error) {
		if !s.CanTakeOver() {
			return server.ErrNotStamping
		}
		if loss, err = lossChosen(s, step, before, kit, time.Unix(host.Identity().Founded, 0)); err != nil || loss.Stage == folder.Recovered {
			return err
		}
		if step.Step == LossPreview {
			stampedSince, err = s.CountStampedAfter(loss.Seized)
			return err
		}
		if before.Stage != folder.Gathering {
			if err := s.TakeOver(); err != nil {
				return err
			}
			if err := cancelSlips(s); err != nil {
				return err
			}
		}
		return s.RevokeSeized(lostPhones(s, loss), loss.Seized)
	})
	if loss.WasMirror = before.WasMirror; err == nil && step.Step == LossChoose {
		err = host.NoteSiteLoss(ctx, loss)
	}
	if err != nil {
		return SiteLoss{}, err
	}
	state, err := describeLoss(ctx, host, loss)
	if step.Step != LossPreview {
		return state, err
	}
	state.Stage = before.Stage
	switch corrects := before.Stage == folder.Gathering; {
	case loss.Stage == folder.Recovered:
		state.RevokesNothing = true
		state.Consequences = []string{"Another machine has dealt with this raid already, so nothing more is revoked, and this one only serves. " +
			"After another raid, give a later time, with its date."}
	case corrects && sameSet(loss.Survivors, before.Survivors) && sameSet(loss.Kept, before.Kept):
		state.RevokesNothing = true
	case corrects:
		state.Consequences = append(state.consequences(stampedSince),
			"This corrects the list. If a phone that is now left out has connected, what it brought of other lost phones stays in the charts.")
	default:
		state.Consequences = state.consequences(stampedSince)
	}
	return state, err
}

// lossChosen is what the folder is to remember of a choice. It changes nothing.
func lossChosen(s *server.Server, step LossStep, before folder.SiteLoss, kit trust.Key, founded time.Time) (folder.SiteLoss, error) {
	if before.Stage == folder.Gathering {
		return corrected(s, step, before)
	}
	earlier := before.BeforeChoosing()
	if recorded := recordedRecovery(s, kit); recorded.Chosen.After(earlier.Chosen) && step.At != "" {
		step.Phones = append([]string{}, step.Phones...) // none is a choice too
		if repeats, err := step.Repeats(recorded, siteNow(s)); err != nil || repeats {
			return recorded, cmp.Or(err, step.KeepsSurvivors(SiteLoss{Phones: phonesOf(s, recorded)}))
		}
	}
	loss := folder.SiteLoss{Stage: folder.Gathering, At: step.At, Chosen: s.SiteTime()}
	var err error
	switch loss.Seized, err = ReadPastTime(step.At, siteNow(s)); {
	case err != nil:
		return loss, err
	case loss.Seized.Before(founded):
		return loss, fmt.Errorf("the site began at %s, so it cannot have been lost before then", founded.In(loss.Seized.Location()).Format(time.DateTime))
	case covers(earlier, loss.Seized):
		return loss, errCovered(earlier)
	}
	return withSurvivors(s, step, loss)
}

// corrected refuses another time, since the lost phones' revocations give the first, and survivors have vouched by that.
func corrected(s *server.Server, step LossStep, loss folder.SiteLoss) (folder.SiteLoss, error) {
	if step.At != "" && step.At != loss.At {
		if at, err := ReadPastTime(step.At, siteNow(s)); err != nil || !at.Equal(loss.Seized) {
			return loss, cmp.Or(err, fmt.Errorf("the lost phones were revoked as of %s, and that time cannot be changed, so nothing was done. Go on "+
				"with that time, and have a clinician check any record from between the two", loss.Seized.Format("2006-01-02 15:04:05 MST")))
		}
	}
	return withSurvivors(s, step, loss)
}

func sameSet[T comparable](a, b []T) bool {
	within := func(some, all []T) bool {
		return !slices.ContainsFunc(some, func(item T) bool { return !slices.Contains(all, item) })
	}
	return within(a, b) && within(b, a)
}

// covers reports whether a finished recovery has dealt with the devices that were lost at a time. Another raid at that time
// would revoke every phone that has been enrolled since.
func covers(loss folder.SiteLoss, at time.Time) bool {
	return loss.Stage == folder.Recovered && !at.After(loss.Chosen)
}

func errCovered(loss folder.SiteLoss) error {
	chosen := loss.Chosen.In(loss.Seized.Location()).Format("2006-01-02 15:04:05 MST")
	return fmt.Errorf("the last raid's survivors were named at %s, so nothing was revoked; give a later time for another raid, or revoke any other device by its name", chosen)
}

// Repeats reports whether a choice asks only for what a finished recovery has done. It does if it keeps as many survivors, and
// gives no later time or the same words: on the next day, 14:30 is another time. It fails if it would revoke more at the old time.
// Only a running server knows the survivors' names, so KeepsSurvivors must follow.
func (step LossStep) Repeats(loss folder.SiteLoss, now time.Time) (bool, error) {
	if loss.Stage != folder.Recovered || step.At == "" {
		return loss.Stage == folder.Recovered, nil
	}
	at, err := ReadPastTime(step.At, now.In(loss.Seized.Location()))
	covered := err == nil && covers(loss, at)
	dropsSome := step.Phones != nil && len(step.Phones) < len(loss.Survivors)
	if covered && dropsSome {
		return false, errCovered(loss)
	}
	return covered || step.At == loss.At && !dropsSome, nil
}

// KeepsSurvivors fails if a repeated choice leaves out a device that survived, which its operator would take to be revoked.
func (step LossStep) KeepsSurvivors(state SiteLoss) error {
	for _, phone := range state.Phones {
		if phone.Safe && step.Phones != nil && !slices.Contains(step.Phones, phone.Name) {
			return fmt.Errorf("%s survived the last raid, and nothing was revoked; for another raid, give --at with its date and time", phone.Name)
		}
	}
	for _, other := range state.Servers {
		if other.Safe && step.Servers != nil && !slices.ContainsFunc(step.Servers, other.goesBy) {
			return fmt.Errorf("%s was kept after the last raid, and nothing was revoked; if it is lost, use `lifeboat revoke server`", other.Name)
		}
	}
	return nil
}

// cancelSlips is for a server that was already at work, whose printed slips may have been left at the site.
func cancelSlips(s *server.Server) error {
	slips, err := s.Slips()
	for _, slip := range slips {
		err = cmp.Or(err, s.CancelSlip(slip.Name))
	}
	return err
}

// consequences says what a choice would do, and names what is most likely to be a mistake.
func (l SiteLoss) consequences(stampedSince int) []string {
	names := func(devices []LossDevice, test func(LossDevice) bool) (names []string) {
		for _, device := range devices {
			if test(device) {
				names = append(names, device.Name)
			}
		}
		return names
	}
	safe, lost := func(d LossDevice) bool { return d.Safe }, func(d LossDevice) bool { return !d.Safe }
	list := func(names []string) string { return cmp.Or(strings.Join(names, ", "), "none") }
	lines := []string{
		fmt.Sprintf("The site was lost at %s, which is %s.", l.Seized.Format("15:04 MST on 2 January 2006"), humanize.RelTime(l.Seized, l.Now, "ago", "")),
		fmt.Sprintf("Safe: %s.", list(slices.Concat(names(l.Phones, safe), names(l.Servers, safe)))),
		fmt.Sprintf("Phones to revoke: %d. Servers to revoke: %s.", len(names(l.Phones, lost)), list(names(l.Servers, lost))),
	}
	if calling := names(slices.Concat(l.Phones, l.Servers), func(d LossDevice) bool { return d.Calling && !d.Safe }); len(calling) > 0 {
		lines = append(lines, fmt.Sprintf("These are calling now, and will be revoked: %s.", list(calling)))
	}
	if stampedSince > 0 {
		lines = append(lines, fmt.Sprintf("Other servers stamped %s after that time. Those of a revoked server leave the charts until a clinician accepts them.", plural(stampedSince, "record")))
	}
	return lines
}

// withSurvivors fails if any name is unknown, since a slip of the hand would revoke a survivor for good.
func withSurvivors(s *server.Server, step LossStep, loss folder.SiteLoss) (folder.SiteLoss, error) {
	loss.Survivors, loss.Kept = nil, nil
	phones := unrevokedPhones(s)
	for _, name := range step.Phones {
		i := slices.IndexFunc(phones, func(m roster.Member) bool { return m.Label == name })
		if i < 0 {
			return loss, fmt.Errorf("no phone that is still enrolled is named %.80q, so nothing was revoked", name)
		}
		loss.Survivors = append(loss.Survivors, phones[i].Phone)
	}
	for _, name := range step.Servers {
		key, err := serverKey(s, name)
		if err != nil || !s.Roster().KnowsServer(key) {
			return loss, fmt.Errorf("no server is named %.80q, so nothing was revoked", name)
		}
		loss.Kept = append(loss.Kept, key)
	}
	return loss, nil
}

// lostPhones leaves out the survivors, and the phones that this server has enrolled since they were named.
func lostPhones(s *server.Server, loss folder.SiteLoss) (lost []event.PhoneID) {
	for _, m := range unrevokedPhones(s) {
		by, _ := s.Roster().ServerOf(m.Record.Term)
		if isNew := by == s.Key() && m.Joined > loss.Chosen.UnixMilli(); !isNew && !slices.Contains(loss.Survivors, m.Phone) {
			lost = append(lost, m.Phone)
		}
	}
	return lost
}

func finish(ctx context.Context, host *serverhost.Host, root trust.Secret, goOn bool) (SiteLoss, error) {
	loss := host.SiteLoss()
	switch loss.Stage {
	case folder.Recovered:
		return SiteLossOf(ctx, host)
	case folder.NotLost, folder.Choosing:
		return SiteLoss{}, errors.New("name the survivors first")
	}
	var wait lossWait
	_, err := change(ctx, host, func(s *server.Server) (err error) {
		wait, err = advance(s, root, loss, goOn)
		return err
	})
	if err == nil && wait.why == "" {
		loss.Stage = folder.Recovered
		err = host.NoteSiteLoss(ctx, loss)
	}
	if err != nil {
		return SiteLoss{}, err
	}
	state, err := SiteLossOf(ctx, host)
	state.Waiting, state.Absent = wait.why, wait.absent
	return state, err
}

// A lossWait is why the recovery cannot end yet. It is zero once it has.
type lossWait struct {
	why    string
	absent []string
}

// advance takes the next step that is due.
func advance(s *server.Server, root trust.Secret, loss folder.SiteLoss, goOn bool) (lossWait, error) {
	working := lossWait{why: "The survivors are handing over what they have. Keep the app open on them."}
	if s.Term() == 0 {
		return working, nil
	}
	if finishedElsewhere(s, root.Key(), loss) {
		return lossWait{}, nil
	}
	if lost := lostPhones(s, loss); len(lost) > 0 { // a survivor has brought their enrolments
		return working, s.RevokeSeized(lost, loss.Seized)
	}
	status := s.Status()
	var lostServers []trust.Key
	var absentPhones, absentServers []string
	for _, other := range otherServers(s) {
		if !slices.Contains(loss.Kept, other.key) {
			lostServers = append(lostServers, other.key)
		} else if other.Kind != kindStandby && !other.Copying {
			absentServers = append(absentServers, other.Label())
		}
	}
	for _, p := range status.Phones {
		switch {
		case !slices.Contains(status.Unheard, p.Name):
		case p.Online && !goOn:
			return working, nil
		case !p.Online:
			absentPhones = append(absentPhones, p.Name)
		}
	}
	switch absent := slices.Concat(absentPhones, absentServers); {
	case len(absent) > 0 && !goOn:
		return lossWait{why: "Some survivors have yet to connect. They may have records that nothing else has.", absent: absent}, nil
	case len(absentPhones) > 0:
		return working, s.WriteOffPhones(absentPhones, true)
	case status.State == server.Rebuilding:
		return working, nil
	}
	if err := s.CutOff(root, lostServers, loss.Seized); err != nil || len(lostServers) > 0 { // what they stamped too late is then set aside
		return working, err
	}
	if status.State == server.Gaps {
		return working, s.WriteOffGap(s.EveryPosition(), true)
	}
	isMirror := func(k KnownServer) bool { return s.Roster().Setting(roster.SettingIsMirror+k.Key) != "" }
	if s.Roster().Setting(roster.SettingMirrors) != "" && !slices.ContainsFunc(otherServers(s), isMirror) { // or a mirror would call itself
		return working, SetMirrorAddressesOn(s, nil)
	}
	if err := s.ConfirmRoster(); err != nil {
		return working, err
	}
	return lossWait{}, recordRecovery(s, root, loss)
}

// ReadPastTime reads a time in the zone of now, such as 14:30, which is the last that has been, or 2027-03-01 14:30. It also
// takes RFC 3339.
func ReadPastTime(text string, now time.Time) (time.Time, error) {
	for _, layout := range []string{"15:04", time.TimeOnly} {
		if clock, err := time.Parse(layout, text); err == nil {
			at := time.Date(now.Year(), now.Month(), now.Day(), clock.Hour(), clock.Minute(), clock.Second(), 0, now.Location())
			if at.After(now) {
				at = at.AddDate(0, 0, -1)
			}
			return at, nil
		}
	}
	for _, layout := range []string{time.RFC3339, "2006-01-02 15:04", "2006-01-02T15:04", time.DateTime, "2006-01-02T15:04:05"} {
		if at, err := time.ParseInLocation(layout, text, now.Location()); err == nil && at.After(now) {
			return at, fmt.Errorf("%s is still to come: this server has the time as %s", text, now.Format("2006-01-02 15:04 MST"))
		} else if err == nil {
			return at.In(now.Location()), nil
		}
	}
	return time.Time{}, fmt.Errorf("%.40q is not a time; give one such as 14:30 or 2027-03-01 14:30", text)
}
