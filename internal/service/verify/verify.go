// Package verify rechecks all that a server, a phone or a copy has on its disk. It changes nothing,
// and works beside the folder's running owner.
package verify

import (
	"cmp"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/model/trust"
	"lifeboat/internal/storage/folder"
	"lifeboat/internal/storage/kit"
	"lifeboat/internal/storage/store"
)

// A Report is what was checked, and what was wrong with it.
type Report struct {
	Runs    int      `json:"runs"`    // sound ones, each under its own seal
	Entries int      `json:"entries"` // that those runs name
	Shares  int      `json:"shares"`  // sound ones, each under a server's signature
	Damage  []string `json:"damage"`
	// Locked is true of a server's folder whose key was not given. Only the checksums of its records were checked.
	Locked bool `json:"locked,omitempty"`
	// Checkpoint is set if one was given.
	Checkpoint *Match `json:"checkpoint,omitempty"`
}

// Folder checks a server's folder, or each enrolment in a phone's. An error means that it could not be checked.
func Folder(dir string, keys folder.KeySource) (Report, error) {
	enrolments, err := folder.Enrolments(dir)
	if len(enrolments) == 0 {
		report, errStore := oneStore(dir, keys)
		if len(report.Damage) == 0 && report.Runs == 0 && folder.Hollow(dir) {
			report.Damage = []string{"its store has no record, as in a copy that was stopped early, or a replacement that no phone has reached"}
		}
		return report, cmp.Or(errStore, err)
	}
	all := Report{Damage: append([]string{}, folder.AbsentEnrolments(dir)...)}
	joined := len(all.Damage) > 0
	for _, enrolment := range enrolments {
		one, err := oneStore(enrolment, keys)
		if errors.Is(err, phone.ErrNotEnrolled) { // the app leaves a blank store where one has retired
			continue
		} else if err != nil {
			return Report{}, err
		}
		all.Runs, all.Entries, all.Shares, joined = all.Runs+one.Runs, all.Entries+one.Entries, all.Shares+one.Shares, true
		for _, line := range one.Damage {
			if enrolment != dir {
				line = enrolment + ": " + line
			}
			all.Damage = append(all.Damage, line)
		}
	}
	if !joined {
		return Report{}, phone.ErrNotEnrolled
	}
	return all, nil
}

func oneStore(dir string, keys folder.KeySource) (Report, error) {
	st, err := folder.ReadStore(dir, keys)
	switch {
	case errors.Is(err, folder.ErrNoStore) && folder.NeverServed(dir):
		return Report{Damage: []string{}}, nil
	case errors.Is(err, folder.ErrKeyNeeded):
		damage, err := folder.ChecksumFaults(dir)
		return Report{Locked: true, Damage: append([]string{}, damage...)}, err
	case errors.Is(err, folder.ErrNoSite), errors.Is(err, kit.ErrIdentityDamaged), errors.Is(err, folder.ErrNoKey):
		damage, _ := folder.ChecksumFaults(dir) // the store may be gone too
		return Report{Damage: append(damage, fmt.Sprintf("no seal can be checked without the identity: %v", err))}, nil
	case err != nil:
		return Report{}, err
	}
	defer st.Close()
	site, err := siteOf(dir, st)
	if err != nil {
		if damage := st.Damage(); len(damage) > 0 || !folder.IsPhone(dir) {
			return Report{Damage: append(damage, fmt.Sprintf("no seal can be checked without the identity: %v", err))}, nil
		}
		return Report{}, err
	}
	report := Store(st, site)
	if folder.IsPhone(dir) {
		report.Damage = append(report.Damage, folder.KeyFilesOf(dir).Damage()...)
	} else if id, err := folder.UnlockIdentity(dir, keys); err == nil {
		report.Damage = append(report.Damage, decodedPages(folder.ReadFileCache(dir, id))...)
	}
	return report, nil
}

func siteOf(dir string, st store.Store) (trust.Key, error) {
	if folder.IsPhone(dir) {
		return phone.SiteOf(st)
	}
	id, err := folder.LoadIdentity(dir)
	if err != nil {
		return trust.Key{}, err
	}
	if !id.Server.Cert.From(id.Server.Site) {
		return trust.Key{}, errors.New("the site's kit did not sign the server's key")
	}
	return id.Server.Site, nil
}

// Store checks a store's records, every signature of its roster, every seal, part and chain of its runs, and
// the signature on each of its shares.
func Store(st store.Store, site trust.Key) Report {
	damage := []string{}
	if err := roster.Verify(st, site); err != nil {
		damage = strings.Split(err.Error(), "\n")
	}
	held := runstore.Open(st)
	known := roster.Load(st, site)
	var sound []runstore.Item
	for i, err := range audit(held, known) {
		if it := held.Items()[i]; err == nil {
			sound = append(sound, it)
		} else {
			damage = append(damage, it.Fault(err))
		}
	}
	shares, faults := auditShares(st, known)
	damage = append(damage, faults...)
	return Report{Runs: len(sound), Entries: runstore.Sum(sound).Index.Len(), Shares: shares, Damage: slices.Insert(damage, 0, st.Damage()...)}
}

// audit returns the verdict on each item.
func audit(held *runstore.Store, known *roster.Roster) []error {
	verdicts := make([]error, held.Len())
	var workers errgroup.Group
	workers.SetLimit(runtime.GOMAXPROCS(0))
	for i, it := range held.Items() {
		workers.Go(func() error {
			r, err := held.Read(it)
			if err == nil && r.Encrypted() {
				err = r.Checkable().Verify(roster.EverSealed{Roster: known})
			} else if err == nil {
				err = r.Audit(roster.EverSealed{Roster: known}) // a run that is held for review is no fault of the disk
			}
			verdicts[i] = err
			return nil
		})
	}
	_ = workers.Wait() // each verdict is kept apart
	return verdicts
}
