package sim

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"lifeboat/internal/core/server"
	"lifeboat/internal/format/checkpoint"
	"lifeboat/internal/harness/sim/check"
	"lifeboat/internal/model/event"
)

// checkCheckpoints holds the newest checkpoint to the record, and the server's word on the earlier one to its history.
// No server here signs a lie, so a history that has all of a checkpoint's entries must match it.
func (l *leader) checkCheckpoints(snapshot *server.Snapshot) error {
	newest, _ := l.core.Checkpoint()
	earlier, verdict := l.core.EarlierCheckpoint()
	if err := cmp.Or(l.checkSigned(newest), l.checkSigned(earlier)); err != nil || verdict == "" {
		return err
	}
	standing := snapshot.Standing()
	lacked := snapshot.Lacks(earlier.Covers)
	lacked = lacked.Minus(l.world.record.PicturesIn(lacked).Intersect(known(snapshot))) // a fingerprint needs only their records
	excepted := slices.ContainsFunc(standing.Except, func(line string) bool { return strings.Contains(line, earlier.Code()) })
	if verdict == checkpoint.Matches {
		l.world.reach(CheckpointMatched)
	} else if excepted {
		l.world.reach(CheckpointExcepted)
	}
	var fault string
	switch {
	case verdict == checkpoint.Differs:
		fault = "nothing was forged"
	case verdict == checkpoint.Matches && len(lacked) > 0:
		fault = fmt.Sprint("it lacks ", lacked)
	case verdict != checkpoint.Matches && !standing.Unsettled() && !excepted:
		fault = fmt.Sprintf("it is %s, with no word of that", standing.State)
	case verdict == checkpoint.Checking && standing.State == server.Whole:
		fault = "it is whole"
	case verdict == checkpoint.Excepted && len(lacked.Minus(l.core.Roster().WrittenOff()).Minus(l.core.Roster().Void())) > 0:
		fault = "some of what it lacks is neither written off nor void"
	default:
		return nil
	}
	return fmt.Errorf("%w: %s's verdict on its checkpoint is %q, but %s", check.ErrHidden, l.machine.name, verdict, fault)
}

// checkAbsences holds the list's counts of entries that no index names to the record. They must be exact where the
// server says that it has counted, and it must count nothing else.
func (l *leader) checkAbsences(snapshot *server.Snapshot) error {
	counted := snapshot.Counted()
	if len(counted) == 0 {
		return nil
	}
	missing, err := snapshot.Missing()
	if err != nil {
		return unlessStale(err)
	}
	said := map[event.Entity]int{}
	for _, chart := range missing.Entities {
		if chart.Unnamed > 0 {
			said[chart.Entity] = chart.Unnamed
		}
		if read, err := l.core.Chart(chart.Entity)(); err == nil && read.Absent != chart.Unnamed {
			return fmt.Errorf("%w: the chart of %s counts %d absent, and the list %d", check.ErrDiffers, chart.Key, read.Absent, chart.Unnamed)
		}
	}
	l.world.reach(AbsencesCounted)
	return l.world.record.Counts(counted, said)
}

// checkSigned checks a checkpoint that the server goes by, if it is not the zero one.
func (l *leader) checkSigned(c checkpoint.Checkpoint) error {
	switch {
	case len(c.Covers) == 0:
		return nil
	case l.core.Roster().ServerRevoked(c.Server.Key):
		return fmt.Errorf("%w: %s goes by a revoked server's checkpoint", check.ErrStranger, l.machine.name)
	case slices.Contains(l.borneOut, c.Name):
		return nil
	}
	l.borneOut = append(l.borneOut, c.Name)
	return l.world.record.Bears(c.Covers, c.Events, c.Fingerprint)
}

// foundNewestCheckpoint checks that a server which has heard every phone has fetched the newest that another signed.
func (l *leader) foundNewestCheckpoint() error {
	earlier, _ := l.core.EarlierCheckpoint()
	known := l.core.Roster()
	for _, d := range l.world.living() {
		c, held := d.app.engine.Checkpoint()
		member, listed := known.Member(d.id)
		_, opened := known.ServerOf(c.Name.Term)
		if !held || !listed || member.Revoked || !opened || known.ServerRevoked(c.Server.Key) || l.world.openings[c.Name.Term].by == l {
			continue
		}
		if earlier.Name.Compare(c.Name) < 0 {
			return fmt.Errorf("%w: %s goes by checkpoint %v, and a phone has %v", check.ErrHidden, l.machine.name, earlier.Name, c.Name)
		}
	}
	return nil
}
