package e2e

import (
	"slices"

	"lifeboat/internal/storage/folder"
)

// A wayBack gets records out of a scene in which nothing runs.
type wayBack struct {
	take          func(*scene) (read func() string)
	gives         []string
	hasAllTheDays bool // it has every phone that was awake, and so gives whatever was safe
}

var everyRecord = []string{savedByAll, savedAtNight, copiedOnly, underReview}

var waysBack = map[string]wayBack{
	"all phones": {gives: everyRecord, hasAllTheDays: true, take: func(s *scene) func() string {
		return s.rebuildFrom(everyPhone...).everything
	}},
	"two phones and a write-off": {gives: []string{savedByAll, savedAtNight}, take: func(s *scene) func() string {
		third := s.rebuildFrom("bea", "noor")
		return func() string {
			for _, name := range third.status().Unheard {
				_, _, _ = try("write-off", "phone", "--data", third.dir, name) // each is refused until the server is ready for it
			}
			_, _, _ = try("write-off", "gap", "--data", third.dir, "all")
			return third.everything()
		}
	}},
	"holders alone": {gives: []string{savedByAll}, take: func(s *scene) func() string {
		return s.rebuildFrom(holderPhones...).everything
	}},
	"the stick": {gives: []string{savedByAll, underReview}, take: func(s *scene) func() string {
		return s.blank("third", s.server.address(), "--copy", s.path("stick")).everything
	}},
	"a standby": {gives: everyRecord, hasAllTheDays: true, take: func(s *scene) func() string {
		if s.standby == "" {
			s.t.Skip("a change of kit revokes every standby, since the old kit's thief could have made it; it holds no record")
		}
		s.switchOnPhones(everyPhone...)
		return s.switchOn(s.standby).everything
	}},
	"handover files": {gives: everyRecord, hasAllTheDays: true, take: func(s *scene) func() string {
		third := s.rebuildFrom()
		for _, name := range s.unerased(everyPhone) {
			run(s.t, "receive", "--data", third.dir, "--kit", s.kit, s.handOver(name))
		}
		return third.everything
	}},
	"a rescue": {gives: everyRecord, hasAllTheDays: true, take: func(s *scene) func() string {
		args := []string{"phone", "export", "--partial"}
		for _, name := range s.unerased(everyPhone) {
			args = append(args, s.path(name))
		}
		return s.importedAnew(run(s.t, args...)).everything
	}},
	"an archive": {gives: []string{savedByAll}, hasAllTheDays: true, take: func(s *scene) func() string {
		archive := run(s.t, "export", "--partial", "--format", "archive", "--data", s.path("second"), "--kit", s.kit)
		return func() string { return archive }
	}},
}

func (s *scene) unerased(names []string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !folder.IsPhone(s.path(name)) })
}

func (s *scene) rebuildFrom(names ...string) *server {
	defer s.switchOnPhones(names...)
	return s.blank("third", s.server.address())
}

func (s *scene) rescue(name string) string {
	records, _, _ := try("phone", "export", "--partial", "--kit", s.kit, s.path(name))
	return records
}

func (s *scene) importedAnew(records string) *server {
	site, fresh := newSite(s.t)
	site.enrol(fresh, "x", "y", "z")
	run(s.t, "import", "--data", fresh.dir, site.save("records.jsonl", records))
	return fresh
}

// everything is the history and what is held for review, as far as the server gives them just now.
func (s *server) everything() string {
	held, _, _ := try("review", "list", "--data", s.dir)
	history, _, _ := try("export", "--partial", "--data", s.dir)
	return held + history
}
