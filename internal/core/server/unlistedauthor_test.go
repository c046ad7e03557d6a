package server_test

import (
	"strings"
	"testing"

	"lifeboat/internal/harness/knownbug"
	"lifeboat/internal/model/event"
)

func TestAnAuthorWhoseEnrolmentHasNotComeIsNotCalledAFormerPhone(t *testing.T) {
	s, phones := working(t, "a", "b", "c")
	author := phones[0].Status().Self.Phone
	s.replace()
	name := s.server.Snapshot().Author(event.ID{Phone: author})
	knownbug.Expect(t, "N136", !strings.Contains(name, "former"), "it is called %s", name)
}
