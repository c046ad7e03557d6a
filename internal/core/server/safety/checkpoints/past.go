package checkpoints

import (
	"maps"
	"slices"
	"strings"

	"lifeboat/internal/format/checkpoint"
	"lifeboat/internal/model/pack"
	"lifeboat/internal/model/trust"
	"lifeboat/internal/storage/store"
)

const pastPrefix = "sk"

func pastKey(server trust.Key) string { return pastPrefix + string(server[:]) }

// past is the checkpoints that phones no longer keep, and against which a rebuild was judged: a revoked server's, and
// one of this server's own key that it could not match and has replaced. They are kept only to say how that came out.
// They doubt nothing, vouch for nothing, and are given to nobody.
type past struct {
	store store.Store
	all   []*earlier // one for each key
}

func openPast(st store.Store) past {
	p := past{store: st}
	for _, key := range slices.Sorted(maps.Keys(st.List())) {
		var issue checkpoint.Issue
		if strings.HasPrefix(key, pastPrefix) && pack.Load(st, key, &issue) == nil {
			p.all = append(p.all, newEarlier(issue))
		}
	}
	return p
}

func (p *past) keep(e *earlier) {
	if slices.Contains(p.all, e) {
		return
	}
	p.all = slices.DeleteFunc(p.all, func(other *earlier) bool { return other.Server.Key == e.Server.Key })
	p.all = append(p.all, e)
	p.store.Put(pastKey(e.Server.Key), pack.Record(e.issue))
}

func (p *past) drop(test func(*earlier) bool) {
	p.all = slices.DeleteFunc(p.all, func(e *earlier) bool {
		if !test(e) {
			return false
		}
		p.store.Delete(pastKey(e.Server.Key))
		return true
	})
}

// all is the earlier and the past checkpoints, the oldest first.
func (k *Keeper) all() []*earlier {
	all := slices.Concat(k.past.all, k.earlier)
	slices.SortStableFunc(all, func(a, b *earlier) int { return a.Name.Compare(b.Name) })
	return slices.Compact(all)
}

// dropThiefs drops each checkpoint that a revoked server cannot have signed before it was lost.
func (k *Keeper) dropThiefs() {
	k.past.drop(func(e *earlier) bool {
		return k.revoked(e) && (e.verdict == checkpoint.Differs || len(e.Covers.Intersect(k.history.Void)) > 0)
	})
}
