# docker build --build-arg VERSION=v0.1.0 -t baton .
# docs/start/install.md says how to run it.
FROM golang:1.26 AS build
WORKDIR /src
COPY go.mod go.sum ./
COPY client/go.mod client/go.sum client/
RUN go mod download
COPY client client
COPY cmd cmd
COPY internal internal
ARG VERSION=dev
RUN CGO_ENABLED=0 go build -trimpath -ldflags "-s -w -X main.version=$VERSION -X main.defaultDir=/data" -o /out/usr/local/bin/baton ./cmd/baton \
    && install -d -m 1777 /out/tmp \
    && install -d -m 700 /data

FROM scratch
COPY --from=build /out/ /
COPY --from=build --chown=65532:65532 /data /data
COPY LICENSE /
USER 65532:65532
VOLUME /data
# A server's S3, peer and monitoring ports; a control member's own, etcd's and monitoring ports.
EXPOSE 9000 9001 9002 9100 9101 9102
ENTRYPOINT ["/usr/local/bin/baton"]
CMD ["--help"]
