package e2e

import "testing"

func TestThreePhonesOpenAHoldersCopiesThoughTwoMissedAChangeOfKit(t *testing.T) {
	t.Parallel()
	for _, past := range []past{newlyFounded, upgraded, kitChanged} {
		t.Run(string(past), func(t *testing.T) {
			t.Parallel()
			past.begin(t)
			site, server := newSite(t)
			phones := site.enrol(server, "nurse", "absent", "away", "stolen")
			phones = append(phones, site.enrolAs(server, "holder", "driver", "cook")...)
			server = past.end(site, server, phones)
			write("safe", 1, phones[:4]...)
			stopAll(phones[1:4])
			run(t, "revoke", "phone", "--data", server.dir, "stolen")
			server.awaitNothingPending()
			server.destroy()
			server = site.blank("second", server.address()) // which never meets the absent ones
			write("safe", 1, phones[0])
			oldKit := site.changeKit(server, phones[0], phones[4], phones[5])
			server.awaitLagging("absent", "away")
			phones[0].writeSecret()
			awaitAll("safe", phones[0])
			stopAll(phones[4:])

			gives := func(from ...string) bool {
				return readsNote(append([]string{"phone", "export", "--partial"}, from...)...)
			}
			for form, of := range map[string]func(string) string{"folders": site.path, "files": site.rescueFile} {
				if !gives(of("driver"), of("cook"), of("absent")) || !gives(of("driver"), of("away"), of("absent")) {
					t.Errorf("three phones' %s do not give the note", form)
				}
				if gives(of("driver"), of("absent")) || gives(of("driver"), of("cook"), of("stolen")) || gives(of("driver"), of("cook"), "--kit", oldKit) {
					t.Errorf("the %s of two of the site's phones give the note", form)
				}
			}
		})
	}
}
