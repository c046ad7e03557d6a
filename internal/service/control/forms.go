package control

import (
	"context"
	"fmt"
	"slices"

	"lifeboat/internal/clinic/questionnaire"
	"lifeboat/internal/core/server"
	"lifeboat/internal/format/siteforms"
)

const (
	formsCommand    command[struct{}, []questionnaire.Questionnaire]                      = "/forms"
	setFormsCommand command[[]questionnaire.Questionnaire, []questionnaire.Questionnaire] = "/set-forms"
)

// FormsOf gives the latest version of each of a site's forms.
func FormsOf(s *server.Server) []questionnaire.Questionnaire {
	return questionnaire.InForce(s.Roster().SettingsUnder(siteforms.Prefix))
}

// LoadForms adds some checked forms to a site's, or replaces those with the same ids. It gives those that it changed.
func LoadForms(s *server.Server, forms []questionnaire.Questionnaire) ([]questionnaire.Questionnaire, error) {
	revision, err := questionnaire.Revise(s.Roster().SettingsUnder(siteforms.Prefix), forms)
	if err != nil {
		return nil, err
	}
	for _, setting := range slices.Concat(revision.Settings, revision.InForce) {
		if err := s.Set(setting.Name, setting.Value); err != nil {
			return nil, err
		}
	}
	return revision.Changed, nil
}

// Forms is FormsOf.
func (c *Client) Forms(ctx context.Context) ([]questionnaire.Questionnaire, error) {
	return formsCommand.call(ctx, c, struct{}{})
}

// LoadForms is the function of that name.
func (c *Client) LoadForms(ctx context.Context, forms []questionnaire.Questionnaire) ([]questionnaire.Questionnaire, error) {
	return setFormsCommand.call(ctx, c, forms)
}

// RetireForm has phones no longer offer a form. Its answers stay on their charts.
func (c *Client) RetireForm(ctx context.Context, id string) ([]questionnaire.Questionnaire, error) {
	forms, err := c.Forms(ctx)
	if err != nil {
		return nil, err
	}
	i := slices.IndexFunc(forms, func(form questionnaire.Questionnaire) bool { return form.ID == id })
	if i < 0 {
		return nil, fmt.Errorf("the site has no form with the id %.80q; `lifeboat setting forms` shows them", id)
	}
	forms[i].Status = questionnaire.Retired
	return c.LoadForms(ctx, forms[i:i+1])
}

func (h handlers) forms(ctx context.Context, _ struct{}) ([]questionnaire.Questionnaire, error) {
	return query(ctx, h.backend, FormsOf)
}

func (h handlers) setForms(ctx context.Context, forms []questionnaire.Questionnaire) (changed []questionnaire.Questionnaire, err error) {
	_, err = change(ctx, h.backend, func(s *server.Server) (err error) {
		changed, err = LoadForms(s, forms)
		return err
	})
	if err != nil {
		return nil, err
	}
	return changed, nil
}
