package dev.hindsight.gateway.named;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.StringReader;
import java.util.stream.StreamSupport;
import org.yaml.snakeyaml.Yaml;
import org.yaml.snakeyaml.error.YAMLException;
import org.yaml.snakeyaml.events.AliasEvent;
import org.yaml.snakeyaml.nodes.MappingNode;
import org.yaml.snakeyaml.nodes.Node;
import org.yaml.snakeyaml.nodes.NodeTuple;
import org.yaml.snakeyaml.nodes.ScalarNode;
import org.yaml.snakeyaml.nodes.SequenceNode;
import org.yaml.snakeyaml.nodes.Tag;

/**
 * Reads YAML into a tree whose values are the texts that were written, with each alias spelled out.
 * Jackson's own reader takes an alias for its name, and {@code 010} for eight.
 */
final class YamlTexts {
  private static final JsonNodeFactory NODES = JsonNodeFactory.instance;

  /** Aliases can multiply a text without end, or refer to what holds them. */
  private static final int MOST_CHARACTERS = 2 * Definitions.MOST_CHARACTERS;

  private static final int MOST_DEPTH = 16;

  private int characters;

  private YamlTexts() {}

  /** Throws a {@link YAMLException} if it is malformed, or too large. */
  static JsonNode read(String yaml) {
    Node root = new Yaml().compose(new StringReader(yaml));
    return root == null ? NODES.nullNode() : new YamlTexts().tree(root, 0);
  }

  /** For YAML that is well formed. */
  static boolean hasAlias(String yaml) {
    return StreamSupport.stream(new Yaml().parse(new StringReader(yaml)).spliterator(), false)
        .anyMatch(AliasEvent.class::isInstance);
  }

  private JsonNode tree(Node node, int depth) {
    characters += 1 + (node instanceof ScalarNode scalar ? scalar.getValue().length() : 0);
    if (characters > MOST_CHARACTERS || depth > MOST_DEPTH) {
      throw new YAMLException("they are too long or too deep, with their aliases written out");
    }
    return switch (node) {
      case MappingNode mapping -> object(mapping, depth);
      case SequenceNode sequence -> {
        ArrayNode array = NODES.arrayNode();
        sequence.getValue().forEach(member -> array.add(tree(member, depth + 1)));
        yield array;
      }
      case ScalarNode scalar when !Tag.NULL.equals(scalar.getTag()) ->
          NODES.textNode(scalar.getValue());
      default -> NODES.nullNode();
    };
  }

  private JsonNode object(MappingNode mapping, int depth) {
    ObjectNode object = NODES.objectNode();
    for (NodeTuple entry : mapping.getValue()) {
      if (!(entry.getKeyNode() instanceof ScalarNode key)) {
        throw new YAMLException("a key is a list or a mapping");
      }
      characters += key.getValue().length();
      if (object.replace(key.getValue(), tree(entry.getValueNode(), depth + 1)) != null) {
        throw new YAMLException("the key '%.100s' comes twice".formatted(key.getValue()));
      }
    }
    return object;
  }
}
