# Build it in the unpacked release: docker build -t hindsight .
FROM eclipse-temurin:25-jre
RUN useradd --uid 10001 --user-group --create-home --home-dir /var/lib/hindsight hindsight
COPY bin /opt/hindsight/bin
COPY lib /opt/hindsight/lib
COPY LICENSE /opt/hindsight/LICENSE
ENV PATH=/opt/hindsight/bin:$PATH
USER 10001
WORKDIR /var/lib/hindsight
EXPOSE 7070 7170
ENTRYPOINT ["/opt/hindsight/bin/hindsight"]
CMD ["--help"]
