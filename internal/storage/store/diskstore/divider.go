package diskstore

// A divider starts each write to a segment but the first. A write begins only when the last has been synced, so a
// divider proves that every byte before it was, however stale the manifest is.
//
// It is a tombstone of the empty key that overrules no segment, which the format has always allowed.
var divider = record{kind: kindTombstone, value: span{}.bytes()}

func (r record) isDivider() bool { return r.kind == kindTombstone && spanOf(r.value) == span{} }

// lastDivider is the offset of a segment's last divider, or zero.
func lastDivider(data []byte, s salt) (off int64) {
	for p := range pieces(data, s) {
		if p.whole && p.isDivider() {
			off = p.off
		}
	}
	return off
}
