package api

import (
	"cmp"
	"net/http"

	"lifeboat/internal/core/server"
	"lifeboat/internal/format/wording"
	"lifeboat/internal/service/api/reply"
	"lifeboat/internal/service/control"
	"lifeboat/web/languages"
)

// showLanguage sends the file that an operator edits to correct or add a language.
func (a *api) showLanguage(w http.ResponseWriter, r *http.Request) error {
	tag := r.PathValue("tag")
	if err := languages.CheckTag(tag); err != nil {
		return reply.With(http.StatusBadRequest, err)
	}
	var own wording.Messages
	if err := a.do(r.Context(), func(s *server.Server) { own = control.OwnMessages(s, tag) }); err != nil {
		return err
	}
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Content-Disposition", `attachment; filename="`+tag+`.json"`)
	_, _ = w.Write(languages.SiteFile(tag, own)) // there is nobody left to tell
	return nil
}

func (a *api) setLanguage(w http.ResponseWriter, r *http.Request) error {
	file, err := reply.Body(w, r, languages.LargestFile)
	if err != nil {
		return err
	}
	tag := r.PathValue("tag")
	own, err := languages.ReadSiteFile(tag, file)
	if err != nil {
		return reply.With(http.StatusBadRequest, err)
	}
	return a.act(w, r, control.Translation{Tag: tag, Messages: own}.Apply)
}

// listLanguages gives each language's own name for itself, by its tag, with those that the site has added.
func (a *api) listLanguages(w http.ResponseWriter, r *http.Request) error {
	const nameKey = "language.name"
	names := map[string]string{}
	for _, tag := range languages.Tags() {
		names[tag] = languages.Builtin(tag).Format(nameKey, nil)
	}
	err := a.do(r.Context(), func(s *server.Server) {
		for tag, own := range control.Wording(s).Languages() {
			names[tag] = cmp.Or(own[nameKey], names[tag], tag)
		}
	})
	if err != nil {
		return err
	}
	return reply.JSON(w, http.StatusOK, names)
}
