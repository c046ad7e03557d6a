//go:build unix

package story

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"strings"
	"time"

	"lifeboat/check/client"
	"lifeboat/check/record"
)

// listRows is enough that some are on their way to the phones at any moment of the import.
const listRows = 2000

// listIsCut destroys a server again and again while it brings in a list of patients. The site is a small one of its own,
// since the judge wants every event of the main one from a client that names it.
func (s *site) listIsCut() {
	const cuts = 3
	dir := s.path("list-site")
	kit := s.path("list.kit")
	address := freeAddress()
	s.run("init", "--data", dir, "--kit", kit, "--name", "Lists")
	server := s.listen(dir, address)
	defer func() { kill(server) }()
	for _, name := range []string{"list-a", "list-b", "list-c", "list-d", "list-e"} {
		p := s.newPhone(name, name)
		s.run("phone", "join", "--data", p.dir, s.run("invite", "--data", dir, "--name", name))
		s.boot(p)
		defer killPhones(p)
	}
	for cut := range cuts {
		file := s.writeList(cut)
		importing := s.lifeboat.Command("import", "--data", dir, file)
		must(importing.Start())
		s.started = append(s.started, importing)
		at := 2*listRows*cut + 1 + s.random.IntN(listRows)
		s.expect(5, "a list's import gets under way", s.awaitFolder(dir, func(status client.Status) bool { return status.Events >= at }))
		kill(server)
		_ = importing.Wait() // it fails, unless it had just finished
		must(os.RemoveAll(dir))
		server = s.listen(dir, address, "--kit", kit)
		s.expect(1, "a replacement hears every phone", s.awaitFolder(dir, func(status client.Status) bool {
			return status.Stamping && status.State != record.Rebuilding && len(status.Unheard) == 0
		}))
		_, err := s.lifeboat.Run("import", "--data", dir, file)
		s.expect(1, "a list whose import was cut is finished by running it again", err)
		s.expect(1, "a list that is finished leaves no gap", s.awaitFolder(dir, inState(record.Whole)))
		s.expect(2, "each row of a list is written once", s.hasEachRowOnce(dir, listRows*(cut+1)))
	}
}

func (s *site) writeList(number int) string {
	list := []byte("Wristband,Name,Sex,Age,Allergies,Triage\n")
	for row := range listRows {
		list = fmt.Appendf(list, "L%d-%d,Name %x,F,30,latex,red\n", number, row, s.random.Uint32())
	}
	file := s.path(fmt.Sprintf("list-%d.csv", number))
	must(os.WriteFile(file, list, 0o600))
	return file
}

// awaitFolder waits for the server that runs on a folder to say what is wanted.
func (s *site) awaitFolder(dir string, wanted func(client.Status) bool) error {
	for began := time.Now(); ; time.Sleep(time.Millisecond) {
		var status client.Status
		out, _ := s.lifeboat.Run("status", "--data", dir, "--json") // its exit code only says how the site stands
		if json.Unmarshal([]byte(out), &status) == nil && wanted(status) {
			return nil
		}
		if time.Since(began) > patience || s.ctx.Err() != nil {
			return fmt.Errorf("the server still says %.400s", out)
		}
	}
}

// hasEachRowOnce is a failure unless the history is a registration and a triage for each of so many wristbands.
func (s *site) hasEachRowOnce(dir string, rows int) error {
	out, err := s.lifeboat.Run("export", "--data", dir, "--partial")
	if err != nil {
		return err
	}
	kinds := map[string][]string{}
	for line := range bytes.Lines([]byte(out)) {
		var w client.Write
		must(json.Unmarshal(line, &w))
		kinds[w.Key] = append(kinds[w.Key], w.Kind)
	}
	for key, has := range kinds {
		if strings.Join(has, " ") != "register triage" {
			return fmt.Errorf("%s has %v", key, has)
		}
	}
	return unless(len(kinds) == rows, "%d of %d rows are in", len(kinds), rows)
}
