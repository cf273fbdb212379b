package docker

import (
	"context"
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"encoding/base64"
)

// seals hide what an exec's id carries, as clients print ids and a command may hold secrets. There is one for each API key.
type seals []cipher.AEAD

func newSeals(keys []string) (all seals) {
	if len(keys) == 0 {
		keys = []string{""}
	}
	for _, key := range keys {
		secret := sha256.Sum256([]byte("docker exec " + key))
		block, _ := aes.NewCipher(secret[:]) // neither fails for a key of this size
		aead, _ := cipher.NewGCMWithRandomNonce(block)
		all = append(all, aead)
	}
	return all
}

// keyNumber is the key of a context for which API key its request has.
type keyNumber struct{}

// seal uses the caller's own key, as any other may be about to go.
func (all seals) seal(ctx context.Context, plain []byte) string {
	return base64.RawURLEncoding.EncodeToString(all[ctx.Value(keyNumber{}).(int)].Seal(nil, nil, plain, nil))
}

func (all seals) open(text string) ([]byte, bool) {
	sealed, _ := base64.RawURLEncoding.DecodeString(text) // a part of it opens with no key
	for _, aead := range all {
		if plain, err := aead.Open(nil, nil, sealed, nil); err == nil {
			return plain, true
		}
	}
	return nil, false
}
