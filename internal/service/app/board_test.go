package app

import (
	"slices"
	"testing"
	"testing/synctest"

	"lifeboat/internal/clinic"
)

// foldedBoard is the board with its alerts, which the screen's rows only count.
func foldedBoard(a *App) []clinic.Summary {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.wardBoard()
}

func TestTheBoardsRowsCountTheirAlerts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := newHospital(t, 0).withoutPages("A", 0)
		rows := ask[[]Row](a, "board", "null")
		same := func(row Row, s clinic.Summary) bool { return row.Key == s.Key && row.OpenAlerts == len(s.Alerts) }
		if !slices.EqualFunc(rows, foldedBoard(a.App), same) || !slices.ContainsFunc(rows, func(row Row) bool { return row.OpenAlerts > 0 }) {
			t.Errorf("the rows are %+v", rows)
		}
	})
}
