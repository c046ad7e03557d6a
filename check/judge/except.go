package judge

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"lifeboat/check/record"
)

var exceptionKnown = Claim{4, "every exception is one whose meaning this check knows"}

// Every wording of an exception, by what it may excuse. A new one must be added here, or the run fails.
var (
	// The named phone's writes that were not yet safe.
	onePhone = anyOf(
		`phone (\S+?)(?: \((?:former|copy) \w+\))*, (?:revoked|written off|whose place a copy or a backup of it has taken|enrolled by a revoked server)$`,
		`any writes that phone (\S+?)(?: \((?:former|copy) \w+\))* cannot read from its disk;`,
	)
	// Any phone's writes that were not yet safe.
	anyPhone = anyOf(
		`any phone in \d+ lost records of the roster;`,
		`\d+ lost records of the roster, written off$`,
		`\d+ more phones that a revoked server enrolled$`,
		`any phone that joined (?:later|before the site's first record|another copy of this server),`,
	)
	// The writes that the server names for it, and no more than so many.
	soMany = anyOf(
		`(\d+) missing entries, written off$`,
		`(\d+) pictures that have not arrived$`,
		`(\d+) pictures that phones took, and have not handed over$`,
		`(\d+) missing pictures, written off$`,
		`(\d+) missing entries that are in the mission's archive;`,
		`(\d+) entries of a former site that are not here;`,
		`(\d+) entries that a revoked server stamped after the last that was known of it$`,
		`(\d+) entries that this mirror's copy lacks$`,
		`(\d+) records that others name, and that have not arrived$`,
		`(\d+) events from a copy of a retired phone;`,
		`(\d+) events that are held for review;`,
		`(\d+) events that an earlier server held for review,`,
		`(\d+) events that must wait where they are,`,
	)
	// Some lines of an early chart.
	heldBack = anyOf(`some events of \d+ phones, held back until their place is known$`)
	// No write. These warn of events that are present, of charts that are left out, or of what came after the view's time.
	noWrite = anyOf(
		`the order of phone .+ events across a restart, whose first event is missing$`,
		`\d+ events in the history that a (?:phone handed in|token wrote) after it was revoked;`,
		`\d+ entries that came only after a server was revoked,`,
		`\d+ entries that a revoked server's key could have sealed,`,
		`\d+ acts of a revoked server, to be made again or dismissed `,
		`\d+ acts that clashed with another server.s, to be made again or dismissed `,
		`checkpoint .+, which covers entries that are written off or void,(?: or missing pictures of an earlier release,)? and so cannot be checked$`,
		`checkpoint .+, for which the history could not be read$`,
		`checkpoint .+, which this history does not match;`,
		`\d+ charts are yet to be read for this list$`,
		`\d+ charts that are yet to be read again, and were not in use when they last were$`,
		`\d+ charts that a fault in Lifeboat kept from being worked out$`,
		`whatever awaits review, which is in no export until it is accepted$`, // another exception counts those
		`whatever this folder has lost, since it is damaged;`,
		`any records up to \S+ that were only on \d+ phones which were given up unheard;`, // each has an exception of its own
		`what has been written since this server last heard from any phone$`,
		`this mirror cannot reach the site, and lacks whatever has been written since it could$`,
		`whatever the site lacks or this mirror has yet to copy,`, // it then says that it is rebuilding
	)
)

func anyOf(wordings ...string) *regexp.Regexp {
	return regexp.MustCompile(`^(?:` + strings.Join(wordings, "|") + `)`)
}

// excuses is what a view's exceptions allow it to lack.
type excuses struct {
	phones   []string
	anyPhone bool
	writes   allowance
	heldBack bool
}

// An allowance is how many writes may yet be found absent.
type allowance int

// excuse reports whether an exception with a count covers an absent write, and counts it. The server must have named that very
// write. Only if its exceptions changed before it could be asked does the count alone decide.
func (s *view) excuse(w *write) bool {
	if s.Excepted != nil && !s.Excepted.Names(w.id(), w.positions...) {
		return false
	}
	s.excuses.writes--
	return s.excuses.writes >= 0
}

// readExceptions breaks a claim for each exception that it does not know. Such a one excuses nothing.
func readExceptions(s *record.View, v *Verdict) (e excuses) {
	for _, text := range s.Exceptions {
		// Only one wording matches, so the others' groups are empty.
		named := func(r *regexp.Regexp) string { return strings.Join(r.FindStringSubmatch(text)[1:], "") }
		known := true
		switch {
		case onePhone.MatchString(text):
			e.phones = append(e.phones, named(onePhone))
		case anyPhone.MatchString(text):
			e.anyPhone = true
		case soMany.MatchString(text):
			n, err := strconv.Atoi(named(soMany))
			e.writes, known = e.writes+allowance(n), err == nil
		case heldBack.MatchString(text):
			e.heldBack = true
		default:
			known = noWrite.MatchString(text)
		}
		v.hold(exceptionKnown, known, "%q", text)
	}
	if e.writes > 0 && s.State != record.Rebuilding {
		v.Counts[fmt.Sprint("views with a counted exception, whose writes were named: ", s.Excepted != nil)]++
	}
	return e
}
