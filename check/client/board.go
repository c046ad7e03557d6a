package client

import (
	"context"

	"lifeboat/check/record"
)

// ReadBoard reads the ward board as it is, and records each row that says that it lacks nothing, by its own standing.
func (a *API) ReadBoard(ctx context.Context) error {
	var board struct {
		Standing Standing `json:"standing"`
		Patients []struct {
			Key      string `json:"key"`
			Records  int    `json:"records"`
			Standing struct {
				State   string `json:"state"`
				Missing int    `json:"missing"`
				MayLack bool   `json:"may_lack"`
			} `json:"standing"`
		} `json:"patients"`
	}
	if _, err := a.read(ctx, "board?partial", &board); err != nil {
		return err
	}
	view := record.View{Source: record.Board, Of: a.URL, State: board.Standing.State, AsOf: board.Standing.AsOf.UnixMilli()}
	view.Exceptions = board.Standing.Except
	for _, p := range board.Patients {
		if st := p.Standing; st.Missing == 0 && !st.MayLack {
			view.Rows = append(view.Rows, record.Row{Entity: Patient(p.Key).String(), State: st.State, Records: p.Records})
		}
	}
	a.addView(ctx, &view)
	return nil
}
