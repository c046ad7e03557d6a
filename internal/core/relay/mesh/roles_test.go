package mesh

import (
	"slices"
	"testing"

	"lifeboat/internal/format/post"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

func TestAHubHoldsEachMemberToItsRole(t *testing.T) {
	for _, role := range []roster.Role{roster.RoleCarer, roster.RoleReader, roster.RoleHolder} {
		b := newBench()
		b.View().Topics = func(*event.Event) []post.Topic { return []post.Topic{1} }
		member := b.secrets[1]
		b.record(roster.Change{Role: &roster.RoleChange{Phone: idOf(member), Role: role}})
		l, _, _ := b.join(idOf(member), member, binding)
		answers, open := b.say(l, &wire.Watch{Number: 1, Start: true, All: true, Serverless: true}, b.offer(idOf(member), member))
		fed := slices.ContainsFunc(answers, func(m wire.Message) bool { _, isPosts := m.(*wire.Posts); return isPosts })
		if carried := len(b.cfg.Carried.IDs()) > 0; !open || fed != role.Reads() || !carried {
			t.Errorf("a %s: linked %v, sent posts %v, its write carried %v", role, open, fed, carried)
		}
	}
}
