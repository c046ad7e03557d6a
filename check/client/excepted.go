package client

import (
	"bytes"
	"context"
	"encoding/json"
	"slices"
	"sync"

	"lifeboat/check/record"
)

// memos has an exceptedMemo for each server's address.
var memos sync.Map

// An exceptedMemo is the last answer of readExcepted. Charts are read far more often than exceptions change.
type exceptedMemo struct {
	sync.Mutex
	counted  []string
	term     string
	excepted *record.Excepted
}

// counted is the exceptions that begin with a number.
func counted(exceptions []string) []string {
	return slices.DeleteFunc(slices.Clone(exceptions), func(text string) bool { return text == "" || text[0] < '0' || text[0] > '9' })
}

// addView records a view, with the writes that its exceptions stand for.
func (a *API) addView(ctx context.Context, view *record.View) {
	if want := counted(view.Exceptions); len(want) > 0 && view.State != record.Rebuilding {
		view.Excepted = a.exceptedBy(ctx, want)
	}
	a.add(record.Record{View: view})
}

// exceptedBy gives nil unless the site had those exceptions both before and after it named the writes.
func (a *API) exceptedBy(ctx context.Context, want []string) *record.Excepted {
	stillHas := func() (term string, has bool) {
		status, err := a.Status(ctx)
		return status.Term, err == nil && !slices.ContainsFunc(want, func(text string) bool { return !slices.Contains(status.Except, text) })
	}
	stored, _ := memos.LoadOrStore(a.URL, &exceptedMemo{})
	memo := stored.(*exceptedMemo)
	memo.Lock()
	defer memo.Unlock()
	term, has := stillHas()
	if !has {
		return nil
	}
	if term != memo.term || !slices.Equal(want, memo.counted) {
		excepted, err := a.readExcepted(ctx)
		if _, has := stillHas(); err != nil || !has {
			return nil
		}
		memo.counted, memo.term, memo.excepted = want, term, excepted
	}
	return memo.excepted
}

// readExcepted takes what is missing from the list of gaps, and the rest from the first line of an export.
func (a *API) readExcepted(ctx context.Context) (*record.Excepted, error) {
	var gaps record.View
	if err := a.readGaps(ctx, &gaps); err != nil {
		return nil, err
	}
	reply, err := a.read(ctx, "export?partial", nil)
	if err != nil {
		return nil, err
	}
	var first struct {
		Void    [][2]record.Position `json:"void_positions"`
		Missing [][2]string          `json:"missing_writes"`
		Held    [][2]string          `json:"held_writes"`
	}
	line, _, _ := bytes.Cut(reply.Body, []byte("\n"))
	if err := json.Unmarshal(line, &first); err != nil {
		return nil, err
	}
	excepted := &record.Excepted{Positions: gaps.Unnamed, IDs: slices.Concat(first.Missing, first.Held)}
	for _, hole := range gaps.Holes {
		excepted.IDs = append(excepted.IDs, [2]string{hole.ID, hole.ID})
	}
	for _, ends := range first.Void {
		excepted.Positions = append(excepted.Positions, record.Range{First: ends[0], Last: ends[1]})
	}
	return excepted, nil
}
