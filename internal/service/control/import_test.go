package control

import (
	"strings"
	"testing"
)

// The command of 0.3.0 sends the export with no survey before it.
func TestAnImportWithNoSurveyIsRefused(t *testing.T) {
	_, e := publish(t)
	line := `{"id":"00000001-000000000001-1","kind":"allergy","entities":[{"type":"patient","key":"P-1"}],"body":{}}`
	response, err := e.Client().send(t.Context(), importPath+"?wait=1s", strings.NewReader(line))
	if err == nil {
		response.Body.Close()
	}
	if err == nil || !strings.Contains(err.Error(), "another release") {
		t.Errorf("got %v", err)
	}
}
