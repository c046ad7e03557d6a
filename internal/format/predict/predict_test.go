package predict_test

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"reflect"
	"testing"

	"lifeboat/internal/format/predict"
)

const limit = 1 << 20

// drawn gives a record that is noise, one byte over and over, or much like the others.
func drawn(random *rand.Rand) []byte {
	record := make([]byte, 1+random.IntN(1+random.IntN(1000)))
	switch random.IntN(4) {
	case 0:
		for i := range record {
			record[i] = byte(random.Uint32())
		}
	case 1:
		for i := range record {
			record[i] = byte(len(record))
		}
	default:
		record = fmt.Appendf(nil, `{"drug":"morphine","dose":"%d mg","lot":"%x"}`, random.IntN(20), random.Uint32())
	}
	return record
}

// The sum also pins the format, which must be the same on every processor.
func TestRecordsComeBackExactly(t *testing.T) {
	sum := sha256.New()
	for seed := range uint64(4) {
		random := rand.New(rand.NewPCG(seed, 0))
		var out, in predict.Stream
		for n := range 1000 {
			var batch [][]byte
			for range random.IntN(5) {
				batch = append(batch, drawn(random))
			}
			packed := out.Pack(batch, (n/700+int(seed))%2 == 0)
			if got, err := in.Unpack(packed, limit, 0); err != nil || !reflect.DeepEqual(got, batch) {
				t.Fatalf("seed %d: batch %d came as %q: %v", seed, n, got, err)
			}
			sum.Write(packed)
		}
	}
	if got := fmt.Sprintf("%.8x", sum.Sum(nil)); got != "69649d36bc5d3275" {
		t.Errorf("the format has changed: its sum is %s", got)
	}
}

func TestTheLimitCountsEachRecordsOwnShare(t *testing.T) {
	packed := new(predict.Stream).Pack([][]byte{[]byte("one"), []byte("two")}, false)
	for room, fits := range map[int]bool{25: false, 26: true} {
		if _, err := new(predict.Stream).Unpack(packed, room, 10); (err == nil) != fits {
			t.Errorf("with room for %d: %v", room, err)
		}
	}
}

func FuzzUnpack(f *testing.F) {
	f.Add(new(predict.Stream).Pack([][]byte{[]byte("one"), []byte("two")}, true))
	f.Add([]byte{})
	f.Add(make([]byte, 100))
	f.Fuzz(func(t *testing.T, packed []byte) {
		records, _ := new(predict.Stream).Unpack(packed, 1000, 1)
		size := 0
		for _, record := range records {
			size += len(record) + 1
		}
		if size > 1000 {
			t.Fatalf("%d bytes came", size)
		}
	})
}
