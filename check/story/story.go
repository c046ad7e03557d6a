//go:build unix

package story

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"lifeboat/check/client"
	"lifeboat/check/record"
)

// phones is how many the site starts with.
const phones = 7

// An Act is one misfortune. It starts and ends with the first server and every phone at work.
type Act struct {
	Name string
	play func(*site)
}

var (
	serverKilled    = Act{"the server is killed", (*site).serverIsKilled}
	phonesKilled    = Act{"three phones are killed", (*site).phonesAreKilled}
	allKilled       = Act{"everything is killed at once", (*site).everythingIsKilled}
	serverDestroyed = Act{"the server is destroyed, and so is its replacement", (*site).serverIsDestroyedTwice}
	serverRestored  = Act{"the server is restored from an old backup", (*site).serverIsRestored}
	phoneRestored   = Act{"a phone is restored from an old backup", (*site).phoneIsRestored}
	rolesChanged    = Act{"every token, slip and sign-in is tried at every server, as roles change", (*site).rolesChange}
)

// Short is a story of a few seconds.
func Short() []Act {
	return []Act{phonesKilled, allKilled, serverRestored, phoneRestored, serverDestroyed}
}

// Doors is the act that tries every way in at servers of every role.
func Doors() []Act { return []Act{rolesChanged} }

// Full is every act for a site with no wards. Those that need the site in a known state come first and last, and the rest in an order drawn from seed.
func Full(seed uint64) []Act {
	middle := []Act{
		serverKilled, serverKilled, serverKilled, phonesKilled, phonesKilled, serverDestroyed, serverRestored, phoneRestored,
		{"phones come, hang and die in a server's first seconds", (*site).phonesMeetANewServer},
		{"a phone hangs, then the server", (*site).processesHang},
		{"a spare takes over, and is destroyed", (*site).spareTakesOver},
		{"the old leader wakes after its spare is destroyed", (*site).oldLeaderWakesAlone},
		{"two nurses disagree, with no server", (*site).nursesDisagree},
		{"orders are amended with no server, and arrive last", (*site).ordersAreAmended},
		{"two stays outlast a dozen restarts", (*site).staysAreLong},
		{"the server is stolen, revoked, and brought back", (*site).serverIsStolen},
		{"a list's import is cut by the server's death", (*site).listIsCut},
		{"the kit is lost", (*site).kitIsLost},
		{"the server is replaced from its encrypted copy", (*site).serverKeepsACopy},
		{"the server's files are corrupted", (*site).serverIsCorrupted},
		{"a blank server hears one phone, then all but one", (*site).fewPhonesReturn},
		{"a phone joins while every other is off", (*site).phoneJoinsAlone},
		{"an API write is sent again to a replacement", (*site).keyOutlivesServer},
		{"another site's server and phone call", (*site).strangersCall},
		{"tokens and invitations are misused", (*site).doorsAreShut},
		{"a phone is written off with writes in its outbox", (*site).phoneIsWrittenOffTooSoon},
		{"tokens are made and revoked, and the server restored", (*site).tokensOutliveServer},
		{"an old disk meets one phone, beside an old stick", (*site).oldDiskMeetsOnePhone},
		{"a spare is switched off for long, and comes back alone", (*site).staleSpareReturns},
		{"the server's files cannot be read for a while", (*site).serverReadsFail},
		{"an API write's first stamp comes back after its second", (*site).firstStampReturns},
		rolesChanged,
	}
	rand.New(rand.NewPCG(seed, 1)).Shuffle(len(middle), func(i, j int) { middle[i], middle[j] = middle[j], middle[i] })
	first := []Act{
		allKilled,
		{"the only copy of a write is away", (*site).soleCopyIsAway},
		{"a long backlog goes up", (*site).backlogIsLong},
		allKilled,
		{"nothing goes wrong, and two phones join", (*site).dayIsCalm},
		{"bodies are as large as allowed, and larger", (*site).bodiesAreLarge},
		{"every link keeps being cut during a rebuild", (*site).linksAreCut},
		{"the server dies at night", (*site).serverDiesAtNight},
		{"no link lasts long enough for a large body", (*site).linksAreTooShort},
	}
	last := []Act{
		{"a long past comes back slowly, and the lists come before it", (*site).listsComeEarly},
		{"no phone's files can be read as a rebuild begins", (*site).phoneReadsFail},
		{"a heavy backlog goes up", (*site).backlogIsHeavy},
		{"the whole staff is replaced, and then the server", (*site).staffIsReplaced},
		{"a phone is revoked while every other is off", (*site).phoneIsRevokedInTheDark},
		{"only as many phones as the server asks for meet its replacement", (*site).anyFewPhonesRebuild},
		{"old pages are only in shares, and the phones come one by one", (*site).oldPagesAreOnlyInShares},
		{"long backlogs meet one dying server after another", (*site).backlogsMeetDyingServers},
		{"a backlog's author is lost with the server", (*site).backlogsAuthorsAreLost},
		{"the server and two phones are lost", (*site).serverAndTwoPhonesAreLost},
		{"two phones are lost while there is no server", (*site).twoPhonesAreLostInAnOutage},
		{"a phone is revoked", (*site).phoneIsRevoked},
		{"a phone's files are corrupted, and the server destroyed", (*site).phoneIsCorrupted},
		{"a phone is cloned, and the server destroyed", (*site).phoneIsCloned},
	}
	return slices.Concat(first, middle, last)
}

// Wards are those of the site on which InWards is played.
var Wards = []string{"North", "South"}

// InWards is the acts for a site with Wards, most of which have no server. Those that read every phone's folder come
// before those that add a holder and the apps, whose folders cannot be read that way.
func InWards() []Act {
	return []Act{
		{"with no server, every two phones in turn are left out of a rebuild", (*site).anyTwoPhonesAreLost},
		{"with no server, hubs and phones fail one after another", (*site).outageIsLong},
		{"every disk is searched, and the server restarts with no kit", (*site).disksAreSearched},
		{"a reader and a holder keep the only other copies", (*site).rolesAreLimited},
		{"with no server, three nurses share a chart while hubs and apps fail", (*site).nursesShareAChart},
	}
}

// A Story is a run of acts on a new site.
type Story struct {
	Lifeboat client.Lifeboat
	Earlier  client.Lifeboat // if set, the site begins on this release, and is upgraded at work
	Dir      string          // an empty folder, for the site, its processes' log and the record
	Seed     uint64
	Wards    []string // the phones are spread over these, if there are any
	Acts     []Act
	Progress io.Writer
}

// Record is the folder with the story's record.
func (t Story) Record() string { return filepath.Join(t.Dir, "record") }

// Play runs the acts, and then has a blank server rebuild all that they left. Its error says only that the story could
// not be finished: whether the promises held is for the judge to say.
func (t Story) Play(ctx context.Context) (err error) {
	log, err := record.Create(t.Record(), time.Now())
	if err != nil {
		return err
	}
	s := &site{ctx: ctx, lifeboat: t.Lifeboat, dir: t.Dir, wards: t.Wards, log: log, progress: t.Progress, random: rand.New(rand.NewPCG(t.Seed, 2)), hush: func() {}}
	defer func() {
		thrown := recover()
		s.close()
		failure, isStuck := thrown.(stuck)
		if thrown != nil && !isStuck {
			panic(thrown)
		}
		if isStuck { // the verdict can take minutes, or more memory than there is
			fmt.Fprintln(t.Progress, "The story cannot go on:", failure)
		}
		err = errors.Join(failure.error, log.Close())
	}()
	acts := append(slices.Clip(t.Acts), Act{"the site rests, and is rebuilt once more", (*site).end})
	if t.Earlier != "" {
		s.lifeboat = t.Earlier
		acts = slices.Concat(upgradeTo(t.Earlier, t.Lifeboat), acts)
	}
	s.found("a", "b")
	s.staff()
	began := time.Now()
	for _, act := range acts {
		s.pause(1500 * time.Millisecond)
		fmt.Fprintf(io.MultiWriter(t.Progress, s.logs), "%4.0f s  %s\n", time.Since(began).Seconds(), act.Name)
		act.play(s)
	}
	return nil
}

// end takes the final history twice: from the server that lived through the last act, and from the phones alone.
func (s *site) end() {
	v := s.servers[0]
	s.settle(true)
	before := get(v.api.Status(s.ctx))
	s.destroy(v)
	s.serve(v)
	same := func(after client.Status) bool {
		return after.State == record.Whole && after.Fingerprint == before.Fingerprint
	}
	s.expect(6, "a site at rest is rebuilt with the same fingerprint", s.await(v, same))
	s.settle(true)
	s.expect(9, "a site at rest is rebuilt to match its last checkpoint", bearsOutCheckpoint(get(v.api.Status(s.ctx))))
}

// bearsOutCheckpoint lets a checkpoint go unchecked only where the server lists that among its exceptions.
func bearsOutCheckpoint(status client.Status) error {
	proof := status.Checkpoint
	listed := slices.ContainsFunc(status.Except, func(text string) bool { return strings.HasPrefix(text, "checkpoint ") })
	stands := proof.Verdict == "matches" || proof.Verdict == "excepted" && listed
	return unless(stands && proof.Events > 0 && proof.Events <= status.Events, "of %d events, the checkpoint is %+v", status.Events, proof)
}
