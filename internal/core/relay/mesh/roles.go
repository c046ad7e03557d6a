package mesh

import "lifeboat/internal/model/event"

// reads reports whether a phone's role lets it see records. Only such a phone is a hub, or takes part in the live view.
func (m *Mesh) reads(phone event.PhoneID) bool {
	member, _ := m.member(phone)
	return member.Role.Reads()
}

// followOwnRole has a phone that may not read stop being a hub, and forget the posts that it has. It still carries writes.
func (m *Mesh) followOwnRole() {
	mayRead := m.reads(m.self.Phone)
	if m.mayRead && !mayRead {
		m.closeAll()
		m.view.Clear()
	}
	m.mayRead, m.self.Addresses = mayRead, nil
	if mayRead {
		m.self.Addresses = m.addresses
	}
}
