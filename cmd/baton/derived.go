package main

import (
	"baton.example/baton/client/shared/sigv4"
	"baton.example/baton/internal/s3"
	"baton.example/baton/internal/sys/secret"
)

// These give the S3 front end what it needs of the cluster's secret.

func rootOf(key secret.Secret) sigv4.Credentials {
	access, secretKey := key.S3Credentials()
	return sigv4.Credentials{AccessKey: access, SecretKey: secretKey}
}

func reservationKey(key secret.Secret) []byte { return key.Key("reservations") }

func nextSecret(key secret.Secret) *s3.NextSecret {
	if len(key.Active()) == 1 {
		return nil
	}
	return &s3.NextSecret{Credentials: rootOf(key.Newest()), ReservationKey: reservationKey(key.Newest())}
}

func keySecrets(key secret.Secret) map[uint64]func(accessKey string) string {
	derive := map[uint64]func(string) string{}
	for digest, one := range key.ByDigest() {
		derive[digest] = one.S3SecretKey
	}
	return derive
}
