# From the repository root: docker build -f deploy/Dockerfile --build-arg VERSION=v0.1.0 -t hivelane .
FROM --platform=$BUILDPLATFORM golang:1.26 AS build
WORKDIR /source
COPY go.mod go.sum ./
RUN go mod download
COPY client client
COPY cmd cmd
COPY internal internal
ARG TARGETARCH
ARG VERSION=dev
RUN CGO_ENABLED=0 GOARCH="$TARGETARCH" go build -trimpath -ldflags "-X main.releaseVersion=$VERSION" -o /output/hivelane ./cmd/hivelane \
    && mkdir /output/data

FROM gcr.io/distroless/static-debian12:nonroot
COPY --from=build /output/hivelane /usr/local/bin/hivelane
COPY --from=build --chown=65532:65532 /output/data /var/lib/hivelane
ENV HIVELANE_LOG_FORMAT=json
# Client, admin, MQTT, WebSocket, and the first of one peer port per core.
EXPOSE 7400 7401 7402 7403 7404
ENTRYPOINT ["/usr/local/bin/hivelane"]
CMD ["--help"]
