package api

import (
	"net/http"

	"lifeboat/internal/clinic/questionnaire"
	"lifeboat/internal/core/server"
	"lifeboat/internal/service/api/reply"
	"lifeboat/internal/service/control"
)

// showForms sends the site's forms, as the file that loads them.
func (a *api) showForms(w http.ResponseWriter, r *http.Request) error {
	var forms []questionnaire.Questionnaire
	if err := a.do(r.Context(), func(s *server.Server) { forms = control.FormsOf(s) }); err != nil {
		return err
	}
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Content-Disposition", `attachment; filename="forms.json"`)
	_, _ = w.Write(questionnaire.Bundle(forms)) // there is nobody left to tell
	return nil
}

func (a *api) loadForms(w http.ResponseWriter, r *http.Request) error {
	file, err := reply.Body(w, r, questionnaire.LargestFile)
	if err != nil {
		return err
	}
	forms, err := questionnaire.Parse(file)
	if err != nil {
		return reply.With(http.StatusBadRequest, err)
	}
	return a.act(w, r, func(s *server.Server) error {
		_, err := control.LoadForms(s, forms)
		return err
	})
}
