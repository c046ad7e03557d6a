package api

import (
	"errors"
	"net/http"

	"lifeboat/internal/service/api/reply"
	"lifeboat/internal/service/patientlist"
	"lifeboat/internal/service/sheet"
)

// importPatients says what it understands of a list of patients and, unless ?dry_run is given, registers the new ones.
func (a *api) importPatients(w http.ResponseWriter, r *http.Request) error {
	dryRun, err := flag(r, "dry_run")
	if err != nil {
		return err
	}
	text, err := reply.Body(w, r, patientlist.MostBytes)
	if err != nil {
		return err
	}
	by, err := a.writer(r)
	if err != nil {
		return err
	}
	answers, err := sheet.ParseAnswers(r.URL.Query()["answer"])
	if err != nil {
		return reply.With(http.StatusBadRequest, err)
	}
	dates := patientlist.DateOrder(r.URL.Query().Get("dates"))
	result, err := patientlist.Import(r.Context(), a.host, a.cases, patientlist.Request{
		Text: text, Dates: dates, Answers: answers, DryRun: dryRun, Patience: a.waits.safe, By: by,
	})
	switch {
	case errors.As(err, new(patientlist.Unreadable)):
		return reply.With(http.StatusBadRequest, err)
	case errors.Is(err, patientlist.ErrClosed):
		return reply.With(http.StatusConflict, err)
	case err != nil:
		return reply.With(http.StatusServiceUnavailable, err)
	case result.Unsafe > 0:
		return reply.JSON(w, http.StatusAccepted, result)
	}
	return reply.JSON(w, http.StatusOK, result)
}
