package share

import (
	"errors"
	"testing"

	"lifeboat/internal/model/event"
	"lifeboat/internal/storage/store/memstore"
)

func decodeFull(p *Pile) error {
	block := p.Full()[0]
	_, err := p.Decoder(block)()
	p.Decoded(block, err)
	return err
}

func mostTaken(p *Pile, span event.Span, phone event.PhoneID) int {
	_, most := p.Taken(event.Spans{span}, Rest, phone)
	return most
}

func TestSymbolsWaitOnDiskAcrossARestartUntilTheRestCome(t *testing.T) {
	disk, held := memstore.New(), sharesOf(NewCoder(pageOf(1, 5000), Rest), 1, Half, Half)
	span, p := held[0].Share.Block.Span, OpenPile(disk)
	p.Add(0, held[0].Phone, held[0].Share, nil)
	p.Park(parkAfter)
	p = OpenPile(disk)
	if lacks := p.Lacks(event.Spans{span}, Rest); lacks != K-Half || mostTaken(p, span, held[0].Phone) != Half {
		t.Fatalf("after a restart, %d symbols are lacking", lacks)
	}
	p.Add(0, held[1].Phone, held[1].Share, nil)
	if err := decodeFull(p); err != nil || len(disk.List()) > 0 {
		t.Errorf("decoding gave %v, and left %d records", err, len(disk.List()))
	}
}

func TestAfterASpoiledBlockOnlyProvedSharesAreTaken(t *testing.T) {
	held := sharesOf(NewCoder(pageOf(1, 5000), Rest), 1, Half, Half, Half)
	held[0].Share.Symbols[0] ^= 1
	span, keys, p := held[0].Share.Block.Span, oneKey{signerOf(1).Secret.Key()}, OpenPile(memstore.New())
	for _, h := range held[:2] {
		p.Add(0, h.Phone, h.Share, keys)
	}
	if err := decodeFull(p); !errors.Is(err, ErrSpoiled) || !p.Suspect(span, Rest) || mostTaken(p, span, held[1].Phone) != 0 {
		t.Fatalf("decoding gave %v, and the good phone is not asked again", err)
	}
	for i, h := range held {
		if taken := p.Add(0, h.Phone, h.Share, keys); taken != (i > 0) {
			t.Errorf("share %d: taken is %v", i, taken)
		}
	}
	if err := decodeFull(p); err != nil {
		t.Error(err)
	}
}

func TestABlockMayProveNeedlessWhileItIsDecoded(t *testing.T) {
	keys, p := oneKey{signerOf(1).Secret.Key()}, OpenPile(memstore.New())
	held := sharesOf(NewCoder(pageOf(1, 5000), Rest), 1, Half, Half)
	for _, h := range held {
		p.Add(0, h.Phone, h.Share, keys)
	}
	block := held[0].Share.Block
	p.Decoder(block)
	p.Drop(block.Span.Page(), func(Block) bool { return true })
	p.Decoded(block, ErrSpoiled)
	if full := p.Full(); len(full) > 0 {
		t.Errorf("%v is still to be tried", full)
	}
}

func TestEachSpoiledSealOfAPageIsAskedForAgain(t *testing.T) {
	resealed, keys, p := pageOf(1, 5000), oneKey{signerOf(1).Secret.Key()}, OpenPile(memstore.New())
	resealed.Seal.Signature[0]++
	first, second := sharesOf(NewCoder(pageOf(1, 5000), Rest), 1, Half, Half), sharesOf(NewCoder(resealed, Rest), 1, Half, Half)
	first[0].Share.Symbols[0] ^= 1
	second[0].Share.Symbols[0] ^= 1
	for _, h := range append(first, second...) {
		p.Add(0, h.Phone, h.Share, keys)
	}
	errFirst := decodeFull(p)
	p.Add(0, first[1].Phone, first[1].Share, keys)
	errSecond := decodeFull(p)
	if taken, _ := p.Taken(event.Spans{resealed.Seal.Span()}, Rest, first[1].Phone); errFirst == nil || errSecond == nil || taken != 0 {
		t.Errorf("after %v and %v, the honest phone's share of the second seal is not asked for again", errFirst, errSecond)
	}
}

func TestDoubtedSharesAreTriedOnceTheProvedOnesAreTooFew(t *testing.T) {
	held := oldSharesOf(NewCoder(pageOf(1, 5000), Rest), 1, Half, Half, Half)
	spoil(&held[0], 0)
	spoil(&held[2], Half-1)
	disk, keys := memstore.New(), oneKey{signerOf(1).Secret.Key()}
	span, p := held[0].Share.Block.Span, OpenPile(disk)
	for range 2 { // with no proofs, and then with them
		for _, h := range held[:2] {
			p.Add(0, h.Phone, h.Share, keys)
		}
		if err := decodeFull(p); err == nil || len(p.Full()) > 0 {
			t.Fatalf("decoding gave %v, and %d blocks are left to try", err, len(p.Full()))
		}
	}
	if lacks := p.Lacks(event.Spans{span}, Rest); lacks != K-Half {
		t.Fatalf("%d symbols are lacking, so a doubted share counts or a proved one was dropped", lacks)
	}
	p.Add(0, held[2].Phone, held[2].Share, keys)
	if err := decodeFull(p); err != nil || len(disk.List()) > 0 {
		t.Errorf("decoding gave %v, and left %d records", err, len(disk.List()))
	}
}

func TestSymbolsThatCannotBeReadBackAreAskedForAgain(t *testing.T) {
	disk, held := memstore.New(), sharesOf(NewCoder(pageOf(1, 5000), Rest), 1, Half, Half)
	span, p := held[0].Share.Block.Span, OpenPile(disk)
	disk.FailReads(func(string) bool { return true })
	for try := range 3 {
		for _, h := range held {
			p.Add(0, h.Phone, h.Share, oneKey{signerOf(1).Secret.Key()})
		}
		p.Park(parkAfter)
		if err := decodeFull(p); err == nil || mostTaken(p, span, held[0].Phone) != 0 {
			t.Fatalf("try %d gave %v, and the phones are not asked again", try, err)
		}
	}
}

func TestADoubtedShareOutlivesARestart(t *testing.T) {
	held := sharesOf(NewCoder(pageOf(1, 5000), Rest), 1, Half, Half, Half)
	spoil(&held[0], 0)
	spoil(&held[2], Half-1)
	disk, keys := memstore.New(), oneKey{signerOf(1).Secret.Key()}
	p := OpenPile(disk)
	for _, h := range held[:2] {
		p.Add(0, h.Phone, h.Share, keys)
	}
	if err := decodeFull(p); err == nil {
		t.Fatal("a spoiled share has decoded")
	}
	p.Add(0, held[2].Phone, held[2].Share, keys)
	if !p.Gave(event.Spans{held[2].Share.Block.Span}, Rest, held[2].Phone, Half) {
		t.Fatal("the share is not known to have come")
	}
	p = OpenPile(disk)
	p.Add(0, held[1].Phone, held[1].Share, keys)
	if len(p.Full()) == 0 || decodeFull(p) != nil {
		t.Error("a right share and the start of the doubted one do not decode")
	}
}

func TestAGuessIsMadeAgainIfADoubtedShareCouldNotBeRead(t *testing.T) {
	held := sharesOf(NewCoder(pageOf(1, 5000), Rest), 1, Half, Half, Half)
	spoil(&held[0], 0)
	spoil(&held[2], Half-1)
	disk, keys := memstore.New(), oneKey{signerOf(1).Secret.Key()}
	p := OpenPile(disk)
	for _, h := range held[:2] {
		p.Add(0, h.Phone, h.Share, keys)
	}
	if err := decodeFull(p); err == nil {
		t.Fatal("a spoiled share has decoded")
	}
	for _, h := range held[1:] {
		p.Add(0, h.Phone, h.Share, keys)
	}
	disk.FailReads(func(string) bool { return true })
	if err := decodeFull(p); err == nil {
		t.Fatal("it has decoded without the doubted share")
	}
	disk.FailReads(func(string) bool { return false })
	p.Unshelve(rereadEvery)
	if len(p.Full()) == 0 || decodeFull(p) != nil {
		t.Error("the block is not decoded once the share can be read")
	}
}

func TestABlockThatDecodesIsNotTriedAgainForAFileThatCameMeanwhile(t *testing.T) {
	p := OpenPile(memstore.New())
	held := sharesOf(NewCoder(pageOf(1, 5000), Rest), 1, Half, Half, Half)
	for _, h := range held[:2] {
		p.DoubtFromFile(h.Phone, h.Share)
	}
	block := held[0].Share.Block
	decode := p.Decoder(block)
	p.DoubtFromFile(held[2].Phone, held[2].Share)
	_, err := decode()
	p.Decoded(block, err)
	if full := p.Full(); err != nil || len(full) > 0 {
		t.Errorf("decoding gave %v, and %v is still to be tried", err, full)
	}
}

func TestAPhoneHasGivenAPageWhosePartsCamePartlyProvedAndPartlyDoubted(t *testing.T) {
	first, second := pageOf(1, 5000), pageOf(1, 5000)
	first.Seal.To -= 32
	second.Seal.From += 32
	ofFirst := sharesOf(NewCoder(first, Rest), 1, Half, Half)
	ofSecond := sharesOf(NewCoder(second, Rest), 1, Half)
	spoil(&ofFirst[0], 0)
	phone, page := ofFirst[0].Phone, event.Spans{first.Seal.Span().Page()}
	keys, p := oneKey{signerOf(1).Secret.Key()}, OpenPile(memstore.New())
	for _, h := range ofFirst {
		p.Add(0, h.Phone, h.Share, keys)
	}
	if err := decodeFull(p); err == nil {
		t.Fatal("a spoiled share has decoded")
	}
	p.Add(0, phone, ofFirst[0].Share, keys)
	if p.Gave(page, Rest, phone, Half) {
		t.Fatal("it has given only one part")
	}
	p.Add(0, phone, ofSecond[0].Share, keys)
	if proved, _ := p.Taken(page, Rest, phone); proved > 0 || !p.Gave(page, Rest, phone, Half) {
		t.Errorf("it should have given both parts, and only one of them proved; %d symbols of each are", proved)
	}
}
