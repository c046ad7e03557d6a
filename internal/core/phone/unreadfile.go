package phone

import "lifeboat/internal/storage/store"

// allowForUnread is for a store that has parts which it cannot read, and so cannot list. They may have writes, which a
// later start will find. Until then the site is told, and no new write may take the key of one.
func (o *outbox) allowForUnread() {
	if err := store.Unread(o.store); err != nil {
		o.unread = append(o.unread, err)
		o.last.Number += 1<<32 + o.next.Boot>>16 // by another distance at each such start
	}
}
