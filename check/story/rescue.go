//go:build unix

package story

import (
	"os"
	"slices"

	"lifeboat/check/record"
)

// kitIsLost carries the records from the phones into a new site, by the manual's steps, and then goes on with the old one.
func (s *site) kitIsLost() {
	s.settle(false)
	want := get(s.lifeboat.Export("export", "--data", s.servers[0].dir))
	s.fault(record.Fault{What: "kit lost"})
	killPhones(s.phones...)
	export := []string{"phone", "export"}
	for _, p := range s.phones {
		export = append(export, p.dir)
	}
	file := s.path("records.jsonl")
	must(os.WriteFile(file, []byte(s.run(export...)), 0o600))
	got := s.importAnew(file)
	same := slices.EqualFunc(got, want, func(a, b *record.Line) bool { return a.ID == b.ID && a.Digest == b.Digest })
	s.expect(1, "the phones alone carry the same history into a new site", unless(same, "%d events differ from the %d of the old site", len(got), len(want)))
	s.boot(s.phones...)
	s.busy()
}

// importAnew makes a site of three phones, imports a file into it twice, and gives its history.
func (s *site) importAnew(file string) []*record.Line {
	dir := s.path("new-site")
	s.run("init", "--data", dir, "--kit", s.path("new.kit"), "--name", "Anew")
	defer kill(s.listen(dir, freeAddress()))
	for _, name := range []string{"anew-a", "anew-b", "anew-c"} {
		p := s.newPhone(name, name)
		s.run("phone", "join", "--data", p.dir, s.run("invite", "--data", dir, "--name", name))
		s.boot(p)
		defer killPhones(p)
	}
	s.run("import", "--data", dir, file)
	s.run("import", "--data", dir, file)
	return get(s.lifeboat.Export("export", "--data", dir))
}
