package phone

import (
	"math/rand/v2"
	"testing"

	"lifeboat/internal/format/codec"
	"lifeboat/internal/format/run"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/trust"
	"lifeboat/internal/storage/store/memstore"
)

func TestOnlyABudgetBelowItsDutyMakesAPhoneDropIt(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	secret, err := trust.NewSecret(random)
	if err != nil {
		t.Fatal(err)
	}
	p, err := open(memstore.New(), Config{Budget: 4000, Random: random}, identity{Secret: secret})
	if err != nil {
		t.Fatal(err)
	}
	for number := range uint32(20) { // the indexes that end these terms pass the budget
		e := event.Entry{Event: write, Position: event.Position{Term: event.NewTerm(number+1, 0).WithPageSize(8), Seq: 1}, Counts: []uint32{1}}
		e.ID = event.ID{Phone: 1, Boot: 1, Counter: number + 1}
		sealed := run.Signer{Term: e.Position.Term, Secret: secret}.Seal([]event.Entry{e}, run.Whole, codec.Quick)
		if _, err := p.keep(sealed, number == 0); err != nil {
			t.Fatal(err)
		}
	}
	if held := p.runStore.Holdings().Whole; p.state.Duty.Len() != 1 || !held.Covers(p.state.Duty[0]) {
		t.Fatalf("its duty is %v, and it holds %v", p.state.Duty, held)
	}
	p.SetBudget(1)
	if p.makeRoom(0); p.state.Duty.Len()+p.runStore.Holdings().Whole.Len() > 0 {
		t.Fatal("it keeps bodies with no budget at all")
	}
}
