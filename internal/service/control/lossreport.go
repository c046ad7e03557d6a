package control

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize/english"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/stays"
	"lifeboat/internal/core/server"
	"lifeboat/internal/host/serverhost"
	"lifeboat/internal/model/event"
	"lifeboat/internal/service/cases"
	"lifeboat/internal/service/lacking"
	"lifeboat/internal/storage/folder"
)

const lossReportCommand command[struct{}, LossReport] = "/site-loss-report"

// A LossReport is what the loss of a site has cost, as things stand now. Its lists of strings are of sentences.
type LossReport struct {
	Site   string    `json:"site"`
	Seized time.Time `json:"seized"`
	Done   []string  `json:"done"`
	Lost   []string  `json:"lost"`
	Next   []string  `json:"next"`
	// Charts are those to check, in the order of a ward round, and then the units of blood.
	Charts []ChartToCheck `json:"charts"`
}

// A ChartToCheck has a caution that nobody has ended, is known to lack records, or has some that await review.
type ChartToCheck struct {
	Key  string `json:"key"`
	Name string `json:"name"`
	stays.Place
	Why string `json:"why"`
}

// LossReport asks for that.
func (c *Client) LossReport(ctx context.Context) (LossReport, error) {
	return lossReportCommand.call(ctx, c, struct{}{})
}

func (h handlers) lossReport(ctx context.Context, _ struct{}) (report LossReport, err error) {
	host, running := h.backend.(*serverhost.Host)
	if !running {
		return report, ErrNotRunning
	}
	err = retry(ctx, func() (err error) {
		report, err = ReportLoss(ctx, host, h.patients)
		return err
	})
	return report, err
}

// ErrNotRecovered is the answer until the last step has been taken.
var ErrNotRecovered = errors.New("this server has not finished taking the place of a lost site")

// ReportLoss is Client.LossReport for a server in this process.
func ReportLoss(ctx context.Context, host *serverhost.Host, index *cases.Index) (report LossReport, err error) {
	loss := host.SiteLoss()
	if loss.Stage != folder.Recovered {
		return report, ErrNotRecovered
	}
	var snapshot *server.Snapshot
	var facts lossFacts
	if err := host.Do(ctx, func(s *server.Server) { snapshot, facts = s.Snapshot(), lossFactsOf(s, loss) }); err != nil {
		return report, err
	}
	if facts.lacks, err = lacking.Of(ctx, snapshot); err != nil {
		return report, err
	}
	report = LossReport{Site: facts.Site, Seized: facts.seized, Done: facts.done(), Lost: facts.lost(), Next: facts.next()}
	report.Charts, err = chartsToCheck(ctx, index, facts.lacks)
	return report, err
}

type lossFacts struct {
	server.Status
	lacks             lacking.List
	seized, lastStamp time.Time
	survivors         []string // that have come
	late              []string // those of them that were written off first, and still are
	absent, tokens    []string
	phones, servers   int // revoked
	brought           int // records of the lost phones that only survivors had
}

func lossFactsOf(s *server.Server, loss folder.SiteLoss) lossFacts {
	zone := siteNow(s).Location()
	f := lossFacts{Status: s.Status(), seized: loss.Seized.In(zone), lastStamp: s.LastStampOfOthers().In(zone)}
	for _, m := range s.Roster().Members() {
		switch {
		case m.Line != m.Phone:
		case m.Seized == loss.Seized.UnixMilli():
			f.phones++
			f.brought += s.CountBrought(&m)
		case !slices.Contains(loss.Survivors, m.Phone):
		case !m.WrittenOff:
			f.survivors = append(f.survivors, m.Label)
		case f.calledSince(m.Label, loss.Chosen):
			f.survivors, f.late = append(f.survivors, m.Label), append(f.late, m.Label)
		default:
			f.absent = append(f.absent, m.Label)
		}
	}
	for _, known := range knownServers(s) {
		if known.Revoked {
			f.servers++
		}
	}
	for _, token := range s.Roster().Tokens() {
		if !token.Revoked {
			f.tokens = append(f.tokens, token.Name)
		}
	}
	slices.Sort(f.tokens)
	f.tokens = slices.Compact(f.tokens)
	return f
}

func (f lossFacts) calledSince(name string, since time.Time) bool {
	return slices.ContainsFunc(f.Phones, func(p server.PhoneStatus) bool {
		return p.Name == name && (p.LastContact.After(since) || p.LastContactBefore.After(since))
	})
}

func plural(n int, noun string) string { return english.Plural(n, noun, "") }

func (f lossFacts) done() []string {
	lines := []string{
		fmt.Sprintf("This server holds %s. It has taken in %s.", plural(f.Events, "record"), plural(len(f.survivors), "surviving phone")),
		fmt.Sprintf("Revoked: %s and %s.", plural(f.phones, "phone"), plural(f.servers, "server")),
	}
	if f.brought > 0 {
		lines = append(lines, fmt.Sprintf("Survivors brought %s for the lost phones from before the raid, which no server is known to have saved. No review is needed.",
			plural(f.brought, "record")))
	}
	return lines
}

func (f lossFacts) lost() (lines []string) {
	if f.Missing > 0 {
		lines = append(lines, fmt.Sprintf("Known to be missing: %s.", plural(f.Missing, "record")))
	}
	if f.lacks.Uncounted > 0 {
		lines = append(lines, fmt.Sprintf("Nothing says whose %d of those are, so any chart may lack them.", f.lacks.Uncounted))
	}
	if n := len(f.lacks.Named); n > 0 {
		lines = append(lines, fmt.Sprintf("Known to have been written, and never to have arrived: %s.", plural(n, "record")))
	}
	if f.Pictures.Missing > 0 {
		lines = append(lines, fmt.Sprintf("Known to be missing: %s.", plural(f.Pictures.Missing, "picture")))
	}
	if len(lines) == 0 {
		lines = append(lines, "No record is known to be missing. That does not show that none is.")
	}
	if f.lastStamp.Unix() > 0 {
		lines = append(lines, fmt.Sprintf("The last record that is known from an earlier server is of %s.", f.lastStamp.Format("2 Jan 2006, 15:04 MST")))
	}
	return append(lines, "Whatever was only on the lost devices has left no trace, and cannot be listed.")
}

func (f lossFacts) next() []string {
	steps := []string{"Have a clinician go through each chart below with the patient, and press \"I have checked this chart\" in the app."}
	if f.ForReview > 0 {
		steps = append(steps, fmt.Sprintf("Have a clinician decide what is held for review: %s, which may be a thief's.", plural(f.ForReview, "record")))
	}
	if len(f.absent) > 0 {
		steps = append(steps, "Open the app on the survivors that did not come: "+strings.Join(f.absent, ", ")+".")
	}
	if len(f.late) > 0 {
		steps = append(steps, "Undo the write-off of the survivors that came late, or their copies do not count: "+strings.Join(f.late, ", ")+".")
	}
	steps = append(steps, "Enrol new phones. Nothing is saved until the site has three.",
		"Change the kit. A lost server and a lost phone together open every record, and can make more servers.",
		"Replace every carer's PIN, since the lost phones let those be guessed.")
	if len(f.tokens) > 0 {
		steps = append(steps, "Revoke any of these tokens that was kept at the site: "+strings.Join(f.tokens, ", ")+".")
	}
	return steps
}

func chartsToCheck(ctx context.Context, index *cases.Index, lacks lacking.List) ([]ChartToCheck, error) {
	var board, stock, leftOut listing
	err := errors.Join(index.Board(ctx, "", time.Time{}, board.read), index.Blood(ctx, true, time.Time{}, stock.read),
		index.BloodInReview(ctx, time.Time{}, leftOut.read))
	if err != nil {
		return nil, err
	}
	charts, listedAlready := []ChartToCheck{}, map[string]bool{}
	add := func(c ChartToCheck) {
		if key := record.KeyOf(c.Key); c.Why != "" && !listedAlready[key] {
			charts, listedAlready[key] = append(charts, c), true
		}
	}
	for _, c := range board.mayAlsoBeInCare(lacks) {
		add(c)
	}
	for _, c := range lacks.Charts {
		if c.InCare {
			add(ChartToCheck{Key: c.Key, Name: c.Name, Place: c.Place, Why: "lacks " + plural(c.Missing, "record")})
		}
	}
	for _, row := range board.rows {
		add(ChartToCheck{Key: row.Key, Name: cmp.Or(row.Name, row.Alias), Place: row.Place, Why: board.caution(row)})
	}
	slices.SortStableFunc(charts, func(a, b ChartToCheck) int { return cmp.Or(wardRound(a.Place, b.Place), cmp.Compare(a.Key, b.Key)) })
	for _, unit := range stock.rows {
		if why := stock.caution(unit); why != "" {
			charts = append(charts, ChartToCheck{Key: unit.Key, Name: "Blood in stock", Why: why})
		}
	}
	var bags []event.Entity
	for _, unit := range leftOut.rows { // by the label that is on the bag, which the held record may have cut short
		bags = append(bags, event.Entity{Type: record.UnitType, Key: unit.Key})
		charts = append(charts, ChartToCheck{Key: unit.Key, Name: "Blood", Why: awaitsReview})
	}
	for _, key := range leftOut.inReview.Keys(record.UnitType, bags) {
		charts = append(charts, ChartToCheck{Key: key, Name: "Blood", Why: awaitsReview})
	}
	return charts, nil
}
