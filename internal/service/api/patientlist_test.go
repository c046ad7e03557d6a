package api

import (
	"net/http"
	"testing"

	"lifeboat/internal/core/server"
)

func TestAListIsShownAndThenWrittenAndSaysWhetherItIsSafe(t *testing.T) {
	const path, list = "/api/v1/patient-lists", "ID\tName\tBorn\tWard\tAllergy\nP-1\tZoé\t3/4/1990\t9\tlatex; sulfa\n"
	s := newSite(t, 2, server.Config{})
	s.expect(request{path: path, body: "Name\nZoé"}, http.StatusBadRequest, fields{"error": "line 1"})
	s.expect(request{path: path, body: list}, http.StatusOK, fields{"ambiguous_dates": "true", "patients.0.state": "refused"})
	s.expect(request{path: path + "?dry_run&dates=day-first", body: list}, http.StatusOK,
		fields{"patients.0.state": "new", "notes.0": "No phone belongs to these wards"})
	s.expect(request{path: "/api/v1/charts/patient/P-1"}, http.StatusNotFound, nil)

	s.expect(request{path: path + "?dates=day-first", body: list}, http.StatusAccepted, fields{"patients.0.state": "imported", "unsafe": "1"})
	s.expect(request{path: path + "?dates=day-first", body: list}, http.StatusAccepted, fields{"patients.0.state": "known", "unsafe": "1"})
	s.expect(request{path: path + "?dates=month-first", body: list}, http.StatusOK, fields{"patients.0.problem": "born 1990-03-04"})
	s.enrol("third")
	s.expect(request{path: path + "?dates=day-first", body: list}, http.StatusOK, fields{"patients.0.state": "known"})
	s.expect(request{path: "/api/v1/charts/patient/P-1"}, http.StatusOK,
		fields{"records": "1", "patient.born": "1990-04-03", "patient.allergies.#.substance": `["latex","sulfa"]`})
}
