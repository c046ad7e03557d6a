package api

import (
	"bufio"
	"cmp"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"time"

	"lifeboat/internal/core/server"
	"lifeboat/internal/service/cases"
)

// A lister calls use with a list. It waits for every chart to be read, unless it is given a deadline.
type lister func(deadline time.Time, use func(cases.List) error) error

func (a *api) board(w http.ResponseWriter, r *http.Request) error {
	return a.list(w, r, "patients", true, func(deadline time.Time, use func(cases.List) error) error {
		return a.cases.Board(r.Context(), r.URL.Query().Get("ward"), deadline, use)
	})
}

func (a *api) blood(w http.ResponseWriter, r *http.Request) error {
	inStock, err := flag(r, "in_stock")
	if err != nil {
		return err
	}
	donation := r.URL.Query().Get("donation")
	return a.list(w, r, "units", inStock && donation == "", func(deadline time.Time, use func(cases.List) error) error {
		if donation != "" {
			return a.cases.Donation(r.Context(), donation, inStock, use)
		}
		return a.cases.Blood(r.Context(), inStock, deadline, use)
	})
}

// list waits for the site to settle before it folds anything, so a read that will be refused costs nothing. A list that
// needs only the current charts waits only until it can be given early.
func (a *api) list(w http.ResponseWriter, r *http.Request, name string, ofCurrent bool, open lister) error {
	partial, errPartial := flag(r, "partial")
	complete, errComplete := flag(r, "complete")
	if err := cmp.Or(errPartial, errComplete); err != nil {
		return err
	}
	if err := a.awaitCurrent(r, func(s *server.Server) bool { return ofCurrent && !complete && cases.CanBeEarly(s) }); err != nil {
		return err
	}
	var deadline time.Time
	if partial {
		deadline = time.Now().Add(promptly)
	}
	return a.awaitSettled(r, func() (standing server.Standing, sent bool, _ error) {
		use := func(list cases.List) error {
			if complete {
				list.Unread += list.OldUnread
			}
			willDo := partial || list.Early && list.Unread == 0 && !complete
			if standing = standingOfList(list); standing.Unsettled() && !willDo {
				return nil
			}
			standings, err := a.judgeRows(r.Context(), list)
			if err == nil {
				sent = true
				sendList(w, name, list, standings)
			}
			return err
		}
		err := afresh(func() error { return open(deadline, use) })
		return standing, sent, err
	})
}

// standingOfList is the site's, unless charts are yet to be read. The list may then lack anybody, as in a rebuild.
func standingOfList(list cases.List) server.Standing {
	standing := list.Standing
	if list.Unread > 0 {
		standing.State = server.Rebuilding
		standing.Except = append(slices.Clip(standing.Except), fmt.Sprintf("%d charts are yet to be read for this list", list.Unread))
	}
	return standing
}

// sendList sends the rows one by one, so an answer takes no memory of its own. They have all been read once already.
// If one fails now, it breaks the connection, so that no caller takes part of a list for the whole.
func sendList(w http.ResponseWriter, name string, list cases.List, standings func(row int) rowStanding) {
	head, _ := json.Marshal(struct { // it has only strings, numbers and times
		mark
		Unread int  `json:"unread,omitempty"`
		Early  bool `json:"early,omitempty"`
	}{markOf(standingOfList(list)), list.Unread, list.Early})
	w.Header().Set("Content-Type", "application/json")
	out := bufio.NewWriterSize(w, sendAt) // it fails only if the caller has gone, and then takes no more
	_, _ = out.WriteString(string(head[:len(head)-len("}")]) + `,"` + name + `":[`)
	sent := 0
	var errGone error
	err := list.Each(func(row *cases.Row) error {
		if sent > 0 {
			_ = out.WriteByte(',')
		}
		_, errGone = out.Write(standings(sent).appendTo(row.JSON))
		sent++
		return errGone
	})
	if err != nil && errGone == nil {
		panic(http.ErrAbortHandler)
	}
	_, _ = out.WriteString("]}\n")
	_ = out.Flush()
}
