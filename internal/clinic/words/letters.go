package words

import (
	"strings"
	"unicode"

	"golang.org/x/text/unicode/norm"
)

// plainLetters has the small letters that people type for one another, and that Unicode does not take apart.
var plainLetters = strings.NewReplacer(
	// Latin, with the letters of African alphabets.
	"ß", "ss", "æ", "ae", "œ", "oe", "þ", "th", "ø", "o", "ł", "l", "đ", "d", "ð", "d", "ħ", "h", "ŧ", "t",
	"ə", "e", "ɛ", "e", "ɔ", "o", "ɓ", "b", "ɗ", "d", "ɖ", "d", "ƙ", "k", "ƴ", "y", "ŋ", "n", "ɲ", "n",
	// Arabic, as the Arabic, Persian and Urdu keyboards each write it, and the stroke that only stretches a word.
	"ٱ", "ا", "ى", "ي", "ی", "ي", "ے", "ي", "ک", "ك", "ة", "ه", "ہ", "ه", "ھ", "ه", "ە", "ه", "ـ", "",
	// The forms that Hebrew letters take at the end of a word.
	"ך", "כ", "ם", "מ", "ן", "נ", "ף", "פ", "ץ", "צ",
	// Apostrophes.
	"'", "", "’", "", "ʼ", "", "ʻ", "", "`", "",
)

// Fold gives the form in which names are compared: without case, accents, vowel points or variant letters, and with
// every script's digits as 0 to 9.
func Fold(text string) string {
	if !strings.ContainsFunc(text, func(r rune) bool { return r > unicode.MaxASCII || r == '\'' || r == '`' }) { // as most are
		return strings.ToLower(text)
	}
	return plainLetters.Replace(strings.Map(foldRune, norm.NFKD.String(text)))
}

func foldRune(r rune) rune {
	const katakanaToHiragana = 'ァ' - 'ぁ'
	switch {
	case r <= unicode.MaxASCII:
		return unicode.ToLower(r)
	case unicode.In(r, unicode.Mn, unicode.Cf):
		return -1
	case 'ァ' <= r && r <= 'ヶ':
		return r - katakanaToHiragana
	}
	return PlainRune(r)
}

// PlainRune gives one form to a letter in either case, to a digit of any script, and to every dash.
func PlainRune(r rune) rune {
	switch {
	case unicode.IsDigit(r):
		return '0' + digitValue(r)
	case unicode.Is(unicode.Dash, r):
		return '-'
	}
	return unicode.ToLower(unicode.ToUpper(r)) // by way of the capital, which ς and σ share
}
