package pki

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/rsa"
	"crypto/sha256"
	"fmt"
	"math/big"
)

// The cluster's own CA issues Ed25519 keys, and external issuers mostly ECDSA or RSA ones. A signature's
// size follows from its key, so a format need not record it.

// Sign signs a message, which must begin with text of its own so that it cannot be taken for one of TLS.
func Sign(key crypto.PrivateKey, message []byte) ([]byte, error) {
	switch key := key.(type) {
	case ed25519.PrivateKey:
		return ed25519.Sign(key, message), nil
	case *rsa.PrivateKey:
		return rsa.SignPSS(rand.Reader, key, crypto.SHA256, digest(message), nil)
	case *ecdsa.PrivateKey:
		r, s, err := ecdsa.Sign(rand.Reader, key, digest(message))
		if err != nil {
			return nil, err
		}
		half := SignatureSize(&key.PublicKey) / 2
		return append(r.FillBytes(make([]byte, half)), s.FillBytes(make([]byte, half))...), nil
	}
	return nil, fmt.Errorf("a key of type %T cannot sign", key)
}

// SignatureSize is the size of what [Sign] returns.
func SignatureSize(key crypto.PublicKey) int {
	switch key := key.(type) {
	case *rsa.PublicKey:
		return key.Size()
	case *ecdsa.PublicKey:
		return 2 * ((key.Params().BitSize + 7) / 8)
	}
	return ed25519.SignatureSize
}

// Signed reports whether a signature is that of [Sign].
func Signed(key crypto.PublicKey, message, signature []byte) bool {
	switch key := key.(type) {
	case ed25519.PublicKey:
		return ed25519.Verify(key, message, signature)
	case *rsa.PublicKey:
		return rsa.VerifyPSS(key, crypto.SHA256, digest(message), signature, nil) == nil
	case *ecdsa.PublicKey:
		half := len(signature) / 2
		return ecdsa.Verify(key, digest(message), new(big.Int).SetBytes(signature[:half]), new(big.Int).SetBytes(signature[half:]))
	}
	return false
}

func digest(message []byte) []byte {
	sum := sha256.Sum256(message)
	return sum[:]
}
