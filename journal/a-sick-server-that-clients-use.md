# A sick server that clients are using
