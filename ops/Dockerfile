# After "./run package":  docker build --file ops/Dockerfile --tag deedstore:0.7.0 build/packages
FROM debian:12-slim
RUN apt-get update && apt-get install --yes --no-install-recommends ca-certificates \
    && rm -rf /var/lib/apt/lists/*
ADD deedstore-*-linux-*.tar.gz /opt/
RUN ln --symbolic /opt/deedstore-*/bin/* /usr/local/bin/
USER 65532:65532
EXPOSE 9100 9101
ENTRYPOINT ["/usr/local/bin/deed"]
