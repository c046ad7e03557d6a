package phone

import (
	"testing"

	"lifeboat/internal/harness/knownbug"
	"lifeboat/internal/storage/store/memstore"
)

func TestAFormWhoseWriteIsDamagedGetsNoSecondID(t *testing.T) {
	st := memstore.New()
	o := bootOutbox(t, st, 1)
	st.Put(o.byID[o.add(write, "form").ID].key(), []byte("noise"))
	_, found, err := bootOutbox(t, st, 2).recorded("form")
	knownbug.Expect(t, "N1003", found || err != nil, "it is taken for a new form, though holders may have its write")
}
