package bedside

import (
	"fmt"
	"slices"
	"time"

	"lifeboat/internal/harness/drill/drilltime"
	"lifeboat/internal/model/event"
)

// expiryMargin is how long after a start a unit must keep, to be expected in the stock.
const expiryMargin = 24 * time.Hour

// A Board is the part of the API's answer that is judged. So are a Stock and a Report.
type Board struct {
	Unread   int
	Patients []struct {
		Keys       []string
		Discharged string
		Records    int
	}
}

// A Stock is the blood that is fit to give.
type Stock struct {
	Unread int
	Units  []struct{ Key string }
}

// A Report is the counts of one day.
type Report struct {
	Day, Zone       string
	Rows, Uncounted []struct{ Patients []struct{ Key string } }
}

// had reports whether a write was made before the start, and the awake phones held it.
func (s Start) had(id event.ID) bool {
	w, found := s.Book.Find(id)
	return found && w.Due < s.T && s.Held(id)
}

// BoardFault says what is wrong with a server's board, or nothing if it is right for all that the awake phones held.
// Patients who have come, moved or left since the start are not judged.
func (s Start) BoardFault(board Board) string {
	if board.Unread > 0 {
		return fmt.Sprintf("has %d charts unread", board.Unread)
	}
	listed, staying := map[string]bool{}, map[string]int{} // the latter has how many records each row rests on
	for _, row := range board.Patients {
		for _, key := range row.Keys {
			if listed[key] = true; row.Discharged == "" {
				staying[key] = row.Records
			}
		}
	}
	var left []event.Entity
	for _, p := range s.Book.AllPatients() {
		if _, stays := staying[p.Entity.Key]; p.Discharged && stays && s.had(p.Changed) {
			left = append(left, p.Entity)
		} else if !p.Discharged && !listed[p.Entity.Key] && s.had(p.Changed) {
			return "lacks " + p.Entity.Key
		}
	}
	// Care that was written beside a discharge can rightly keep a patient on the board, but only if the row has all of it.
	for patient, writes := range s.Book.WritesOn(left) {
		if held := slices.DeleteFunc(writes, func(id event.ID) bool { return !s.had(id) }); staying[patient.Key] < len(held) {
			return "has " + patient.Key + ", who was discharged"
		}
	}
	return ""
}

// StockFault is BoardFault for the blood. The stock must have no unit that was used, and each that has only been received and will keep.
func (s Start) StockFault(stock Stock, epoch drilltime.Epoch) string {
	if stock.Unread > 0 {
		return fmt.Sprintf("has %d charts unread", stock.Unread)
	}
	listed := map[string]bool{}
	for _, u := range stock.Units {
		listed[u.Key] = true
	}
	for _, u := range s.Book.AllUnits() {
		keeps := u.Expires > epoch.Wall(s.T+expiryMargin.Seconds())
		if u.Receipts == 1 && listed[u.Key] && s.had(u.Used) {
			return "has " + u.Key + ", which was used"
		} else if u.Writes == 1 && keeps && !listed[u.Key] && s.had(u.Received) {
			return "lacks " + u.Key
		}
	}
	return ""
}

// ReportFault is BoardFault for a day's report. It must count, or say why it does not, each patient who was registered that day.
func (s Start) ReportFault(report Report, epoch drilltime.Epoch) string {
	zone, err := time.LoadLocation(report.Zone)
	if err != nil { // the site has none, and the server goes by this machine's
		zone = time.Local
	}
	named := map[string]bool{}
	for _, row := range append(report.Rows, report.Uncounted...) {
		for _, p := range row.Patients {
			named[p.Key] = true
		}
	}
	for _, p := range s.Book.AllPatients() {
		if named[p.Entity.Key] {
			continue
		}
		w, _ := s.Book.Find(p.Registered)
		if time.UnixMilli(epoch.Wall(w.Due)).In(zone).Format(time.DateOnly) == report.Day && s.had(p.Registered) {
			return "lacks " + p.Entity.Key
		}
	}
	return ""
}
