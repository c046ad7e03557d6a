package api

import (
	"net/http"

	"lifeboat/internal/core/server"
	"lifeboat/internal/service/api/reply"
	"lifeboat/internal/service/enrolment"
	"lifeboat/internal/service/sheet"
)

// longestList leaves room for columns that are of no use here.
const longestList = 256 << 10

// readList says what it understands of a list of phones. It changes nothing.
func readList(w http.ResponseWriter, r *http.Request) error {
	text, err := reply.Body(w, r, longestList)
	if err != nil {
		return err
	}
	answers, err := sheet.ParseAnswers(r.URL.Query()["answer"])
	if err != nil {
		return reply.With(http.StatusBadRequest, err)
	}
	list, err := enrolment.Read(text, answers)
	if err != nil {
		return reply.With(http.StatusBadRequest, err)
	}
	return reply.JSON(w, http.StatusOK, list)
}

func (a *api) changeWard(w http.ResponseWriter, r *http.Request) error {
	var in struct{ Phone, Ward string }
	if err := reply.Decode(w, r, &in); err != nil {
		return err
	}
	return a.act(w, r, func(s *server.Server) error { return s.ChangeWard(in.Phone, in.Ward) })
}
