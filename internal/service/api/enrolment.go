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

// readList says what it understands of a list of phones, and which of them would be refused. It changes nothing.
func (a *api) readList(w http.ResponseWriter, r *http.Request) error {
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
	err = a.do(r.Context(), func(s *server.Server) {
		for i, phone := range list.Phones {
			if refusal := s.CheckSlip(phone.Name, phone.Ward); refusal != nil && phone.Problem == "" {
				list.Phones[i].Problem = "This cannot be made: " + refusal.Error() + "."
			}
		}
	})
	if err != nil {
		return err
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
