package api

import (
	"net/http"
	"testing"

	"lifeboat/internal/core/server"
)

func TestAPhoneChangesWardAndItsPatientsDoNot(t *testing.T) {
	s := newSite(t, 3, server.Config{})
	s.write(0, line("P-1", "note", `{"text":"placed by the ward of the phone that wrote this"}`))
	s.expect(request{path: "/api/v1/wards", body: `{"phone":"nobody","ward":"ICU"}`}, http.StatusUnprocessableEntity, nil)
	s.expect(request{path: "/api/v1/wards", body: `{"phone":"phone-0","ward":" ICU"}`}, http.StatusNoContent, nil)
	if ward := s.phones[0].Status().Self.Ward; ward != "ICU" {
		t.Errorf("the phone serves ward %q", ward)
	}
	s.stop()
	s.replace()
	s.await("/api/v1/status", fields{"state": "whole", "phones.0.ward": "ICU"})
	s.expect(request{path: "/api/v1/charts/patient/P-1"}, http.StatusOK, fields{"patient.place.ward": "1"})
}
