package api

import (
	"errors"
	"net/http"

	"lifeboat/internal/service/api/reply"
	"lifeboat/internal/service/control"
	"lifeboat/internal/service/referral"
)

// refer makes one patient's referral.
func (a *api) refer(w http.ResponseWriter, r *http.Request) error {
	var request control.ReferRequest
	if err := reply.Decode(w, r, &request); err != nil {
		return err
	}
	var err error
	if request.By, err = a.writer(r); err != nil {
		return err
	}
	made, err := control.Refer(r.Context(), a.host, request)
	if err != nil {
		return referralRefusal(err)
	}
	return reply.JSON(w, http.StatusOK, made)
}

// admit says what a referral holds and, unless ?dry_run is given, takes it in. The code is in a header, so that no log has it.
func (a *api) admit(w http.ResponseWriter, r *http.Request) error {
	dryRun, err := flag(r, "dry_run")
	if err != nil {
		return err
	}
	file, err := reply.Body(w, r, referral.MostBytes)
	if err != nil {
		return err
	}
	by, err := a.writer(r)
	if err != nil {
		return err
	}
	admitted, err := control.Admit(r.Context(), a.host, control.AdmitRequest{
		File: file, Code: r.Header.Get("Referral-Code"), Ward: r.URL.Query().Get("ward"), DryRun: dryRun, By: by, Patience: a.waits.safe,
		Answers: referral.ParseAnswers(r.URL.Query()["answer"]),
	})
	switch {
	case err != nil:
		return referralRefusal(err)
	case admitted.Unsafe > 0:
		return reply.JSON(w, http.StatusAccepted, admitted)
	}
	return reply.JSON(w, http.StatusOK, admitted)
}

func referralRefusal(err error) error {
	if errors.As(err, new(control.BadReferral)) {
		return reply.With(http.StatusBadRequest, err)
	}
	return reply.With(http.StatusServiceUnavailable, err)
}
